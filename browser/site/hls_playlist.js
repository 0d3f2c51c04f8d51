// Parses a media playlist of MPEG-TS segments (RFC 8216), such as a CDN origin's.

// Section 6.3.3.
const START_TARGET_DURATION_COUNT = 3;
// Variants, fragmented MP4, encryption and byte ranges.
const UNSUPPORTED_TAG = /^#(EXT-X-(STREAM-INF|MAP|BYTERANGE)|EXT-X-KEY(?!:METHOD=NONE))/m;

/**
 * @param {string} text
 * @param {string} baseUrl
 * @returns {Playlist}
 */
export function parsePlaylist(text, baseUrl) {
  /** @param {string} prefix */
  const readNumber = (prefix) => parseFloat(new RegExp(`^#EXT-X-${prefix}(-?[\\d.]+)`, 'm').exec(text)?.[1]);
  /** @type {PlaylistSegment[]} */
  const segments = [];
  /** @type {Partial<PlaylistSegment>} */
  let next = {};
  const firstNumber = readNumber('MEDIA-SEQUENCE:') || 0;
  for (const line of text.split('\n').map((each) => each.trim())) {
    const [, tag, value] = /^#([\w-]+):?(.*)/.exec(line) ?? [];
    if (tag === 'EXTINF') next.duration = parseFloat(value) || 0;
    if (tag === 'EXT-X-DISCONTINUITY') next.isBreak = true;
    if (tag === 'EXT-X-GAP') next.isGap = true;
    if (tag === 'EXT-X-PROGRAM-DATE-TIME') next.programTimeMs = Date.parse(value) || undefined;
    if (line === '' || line.startsWith('#')) continue;
    segments.push({ duration: 0, ...next, number: firstNumber + segments.length, url: new URL(line, baseUrl).href });
    next = {};
  }

  const totalDuration = segments.reduce((sum, segment) => sum + segment.duration, 0);
  const statedOffset = readNumber('START:.*TIME-OFFSET=');
  const offset = Number.isNaN(statedOffset) ? -START_TARGET_DURATION_COUNT * readNumber('TARGETDURATION:') : statedOffset;
  let startIndex = 0;
  let startDuration = totalDuration;
  const minStartDuration = offset < 0 ? -offset : totalDuration - offset;
  while (startIndex + 1 < segments.length && startDuration - segments[startIndex].duration >= minStartDuration) {
    startDuration -= segments[startIndex++].duration;
  }
  return { segments, startIndex, startDuration, hasEnded: /^#EXT-X-ENDLIST/m.test(text), unsupportedTag: UNSUPPORTED_TAG.exec(text)?.[1] };
}

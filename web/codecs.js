// What this browser's Media Source Extensions can decode.

// By the names of ElementaryStream (src/media/ts/program_tracker.h).
/** @type {Record<string, string>} */
const VIDEO_CODECS = { 'H.264': 'avc1.42E01E', 'HEVC': 'hvc1.1.6.L93.B0', 'AV1': 'av01.0.05M.08' };
// Chromium takes MP3 only without a container.
export const RAW_MP3_TYPE = 'audio/mpeg';

/** @type {WeakMap<TrackFormat, string | undefined>} */
const mediaTypes = new WeakMap();

// An iPhone has only the second, and before iOS 17.1 neither.
export function getMediaSourceClass() {
  return window.MediaSource ?? window.ManagedMediaSource;
}

// The names to construct a BrowserFeed with. There are none in a browser without Media Source Extensions.
export function listSupportedCodecs() {
  return Object.keys(VIDEO_CODECS).filter((name) => getMediaSourceClass()?.isTypeSupported(`video/mp4; codecs="${VIDEO_CODECS[name]}"`));
}

/**
 * Returns the type of a SourceBuffer for `format`, if the browser has one.
 * @param {TrackFormat} format
 */
export function findMediaType(format) {
  if (!mediaTypes.has(format)) {
    const types = [`${format.width ? 'video' : 'audio'}/mp4; codecs="${format.codec}"`];
    if (format.codec === 'mp3') types.push(RAW_MP3_TYPE);
    mediaTypes.set(format, types.find((type) => getMediaSourceClass().isTypeSupported(type)));
  }
  return mediaTypes.get(format);
}

// What this browser's Media Source Extensions can decode.

// By the names of ElementaryStream (src/media/ts/program_tracker.h).
/** @type {Record<string, string>} */
const VIDEO_CODECS = { 'H.264': 'avc1.42E01E', 'HEVC': 'hvc1.1.6.L93.B0', 'AV1': 'av01.0.05M.08' };
// By the start of a codec string: profile_idc (ITU-T H.264, Section A.2) or general_profile_idc (H.265, Section A.3).
/** @type {Record<string, string>} */
const PROFILE_NAMES = {
  'avc1.6E': 'High 10', 'avc1.7A': 'High 4:2:2', 'avc1.F4': 'High 4:4:4', 'hvc1.2.': 'Main 10', 'hvc1.4.': 'Range Extensions',
};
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

/**
 * Names a video format whose codec the browser has in other profiles or levels.
 * @param {string} codecName
 * @param {TrackFormat} format
 */
export function nameVideoProfile(codecName, { codec }) {
  return `${codecName} in the profile ${PROFILE_NAMES[codec.slice(0, 7)] ?? codec}`;
}

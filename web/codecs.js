// The codecs that mpegts.js can pass to a browser, by their names in a TrackSelection (src/media/outputs).
/** @type {Record<string, string>} */
const MIME_TYPES = {
  'H.264': 'video/mp4; codecs="avc1.42E01E"',
  'HEVC': 'video/mp4; codecs="hvc1.1.6.L93.B0"',
  'AV1': 'video/mp4; codecs="av01.0.05M.08"',
  'AAC': 'audio/mp4; codecs="mp4a.40.2"',
  'AAC LATM': 'audio/mp4; codecs="mp4a.40.2"',
  'MP3': 'audio/mpeg',
  'AC-3': 'audio/mp4; codecs="ac-3"',
  'E-AC-3': 'audio/mp4; codecs="ec-3"',
  'Opus': 'audio/mp4; codecs="opus"',
};

// The names to construct a BrowserFeed with. There are none in a browser without Media Source Extensions.
export function listSupportedCodecs() {
  const source = window.MediaSource ?? window.ManagedMediaSource;
  return Object.keys(MIME_TYPES).filter((name) => source?.isTypeSupported(MIME_TYPES[name]));
}

// Parses the records that BrowserFeed (src/media/outputs/browser_feed.h) makes of segments.

export const RECORD_HEADER_SIZE = 8;
const MAX_FORMAT_COUNT = 256;

// Equal formats are one object, so that a comparison of references finds a change.
/** @type {Map<string, TrackFormat>} */
const formats = new Map();

/**
 * @param {Uint8Array} bytes
 * @param {number} offset
 */
function readSize(bytes, offset) {
  return new DataView(bytes.buffer, bytes.byteOffset).getUint32(offset);
}

/** @param {TrackFormat} format */
function internFormat(format) {
  const key = JSON.stringify(format);
  if (formats.size > MAX_FORMAT_COUNT) formats.clear();
  if (!formats.has(key)) formats.set(key, format);
  return formats.get(key);
}

/**
 * `header` is a Uint8Array with at least the first RECORD_HEADER_SIZE bytes of a record.
 * @param {Uint8Array} header
 */
export function getRecordSize(header) {
  return RECORD_HEADER_SIZE + readSize(header, 0) + readSize(header, 4);
}

/**
 * Returns the segment for LivePlayer.appendSegment.
 * @param {Uint8Array} record
 * @param {number} creationTime Of the record, by performance.now.
 * @returns {Segment}
 */
export function parseRecord(record, creationTime = performance.now()) {
  const dataOffset = RECORD_HEADER_SIZE + readSize(record, 0);
  const segment = JSON.parse(new TextDecoder().decode(record.subarray(RECORD_HEADER_SIZE, dataOffset)));
  segment.size = record.length;
  const segmentFormats = segment.formats.map(internFormat);
  /** @param {number[]} range */
  const getData = ([start, end]) => record.subarray(dataOffset + start, dataOffset + end);
  const audioFrames = segment.audio_tracks.flatMap((/** @type {AudioTrackSegment} */ track) => track.frames);
  for (const frame of [...segment.video_frames_before_break, ...segment.video_frames, ...audioFrames]) {
    frame.format = segmentFormats[frame.format];
    frame.data = getData(frame.data);
    frame.entry_data &&= getData(frame.entry_data);
    frame.lead_in &&= frame.lead_in.map(getData);
  }
  for (const cue of segment.cues) cue.data = getData(cue.data).slice();
  if ('time_to_presentation_ms' in segment) segment.presentationTime = creationTime + segment.time_to_presentation_ms;
  return segment;
}

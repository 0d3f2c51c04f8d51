// Parses the records that BrowserFeed (src/media/outputs/browser_feed.h) makes of played segments.

export const RECORD_HEADER_SIZE = 8;
const PACKET_SIZE = 188;

/**
 * @param {Uint8Array} bytes
 * @param {number} offset
 */
function readSize(bytes, offset) {
  return new DataView(bytes.buffer, bytes.byteOffset).getUint32(offset);
}

/**
 * `header` is a Uint8Array with at least the first RECORD_HEADER_SIZE bytes of a record.
 * @param {Uint8Array} header
 */
export function getRecordSize(header) {
  return RECORD_HEADER_SIZE + readSize(header, 0) + readSize(header, 4);
}

/**
 * Returns the segment for LivePlayer.appendSegment: the fields of the record's description, its `media`, and
 * the `entryMedia` that replaces it for a decoder that starts there.
 * @param {Uint8Array} record
 */
export function parseRecord(record) {
  const mediaOffset = RECORD_HEADER_SIZE + readSize(record, 0);
  const description = JSON.parse(new TextDecoder().decode(record.subarray(RECORD_HEADER_SIZE, mediaOffset)));
  const media = record.subarray(mediaOffset, record.length - description.entry_size);
  return { ...description, media, entryMedia: description.entry_size ? record.subarray(-description.entry_size) : media };
}

/**
 * @param {Uint8Array} media
 * @param {number} pid
 */
function removePackets(media, pid) {
  const output = new Uint8Array(media.length);
  let size = 0;
  for (let offset = 0; offset < media.length; offset += PACKET_SIZE) {
    if ((((media[offset + 1] & 0x1F) << 8) | media[offset + 2]) === pid) continue;
    output.set(media.subarray(offset, offset + PACKET_SIZE), size);
    size += PACKET_SIZE;
  }
  return output.subarray(0, size);
}

/**
 * Returns a copy of a result of parseRecord without the packets of `pid`.
 * @param {Segment} segment
 * @param {number} pid
 */
export function removeTrack(segment, pid) {
  return { ...segment, media: removePackets(segment.media, pid), entryMedia: removePackets(segment.entryMedia, pid) };
}

// Resets Chromium's decoder at a discontinuity that is followed by an open GOP.

import { readTimestamp } from './hls_frame_joiner.js';
import { findH264Pid, getPayload, listPackets, readPid } from './hls_track_filter.js';

const TIMESTAMP_MODULUS = 2 ** 33;
// In a PES packet.
const PTS_OFFSET = 9;
const DTS_OFFSET = 14;
const TIMESTAMP_SIZE = 5;
// For the parameter sets of an adapted keyframe.
const MAX_HEADER_PACKET_COUNT = 8;

/** @param {Uint8Array} pes */
const hasDts = (pes) => pes[7] & 0x40;
/** @param {Uint8Array} pes */
const readPts = (pes) => readTimestamp(pes.subarray(PTS_OFFSET));
/** @param {Uint8Array} pes */
const readDts = (pes) => readTimestamp(pes.subarray(hasDts(pes) ? DTS_OFFSET : PTS_OFFSET));
/**
 * @param {number} left
 * @param {number} right
 */
const subtractTimestamps = (left, right) => (left - right) | 0;

/**
 * @param {Uint8Array} pes
 * @param {number} dts
 */
function writeDts(pes, dts) {
  pes.set([0x11 | (Math.floor(dts / 2 ** 30) << 1), dts >> 22, (dts >> 14) | 1, dts >> 7, (dts << 1) | 1], DTS_OFFSET);
}

/**
 * Returns the starts of the H.264 PES packets that have a PTS.
 * @param {Uint8Array} media
 */
function listFrameHeaders(media) {
  const pid = findH264Pid(media);
  const headers = listPackets(media).filter((packet) => readPid(packet, 1) === pid && packet[1] & 0x40).map(getPayload);
  return headers.filter((pes) => pes.length >= DTS_OFFSET + TIMESTAMP_SIZE && pes[7] & 0x80);
}

/**
 * Whether the first H.264 slice is an I slice of a non-IDR picture (ITU-T H.264, Section 7.3.3).
 * @param {Uint8Array} media
 */
export function startsWithOpenGop(media) {
  const pid = findH264Pid(media);
  const packets = listPackets(media).filter((packet) => readPid(packet, 1) === pid).slice(0, MAX_HEADER_PACKET_COUNT);
  const bytes = packets.flatMap((packet) => [...getPayload(packet)]);
  /**
   * @param {number} byte
   * @param {number} index
   */
  const startsSlice = (byte, index) => byte === 0 && bytes[index + 1] === 0 && bytes[index + 2] === 1 && (bytes[index + 3] & 0x1F) === 1;
  const offset = bytes.findIndex(startsSlice);
  // first_mb_in_slice is 0, and slice_type is 7 or 2.
  return offset >= 0 && (bytes[offset + 4] === 0x88 || bytes[offset + 4] >> 4 === 0xB);
}

/**
 * Chromium keeps its reference pictures and picture order count unless the decoder configuration changes.
 * This changes the pixel aspect ratio in `initSegment` by far less than a pixel per line.
 * @param {Uint8Array} initSegment
 */
export function perturbAspectRatio(initSegment) {
  const offset = String.fromCharCode(...initSegment).lastIndexOf('pasp');
  if (offset < 0) return;
  const spacings = new DataView(initSegment.buffer, initSegment.byteOffset + offset + 4, 8);
  const [horizontal, vertical] = [spacings.getUint32(0) || 1, spacings.getUint32(4) || 1];
  const scale = Math.floor(2 ** 24 / Math.max(horizontal, vertical));
  spacings.setUint32(0, horizontal * scale + 1);
  spacings.setUint32(4, vertical * scale);
}

// After a discontinuity, hls.js moves the keyframe's DTS to the end of the previous ones, and its PTS by as much.
// If that PTS then precedes a decoded frame's, Chromium continues at the next keyframe, which is not adapted for a start.
export class HlsOverlapFilter {
  /** @type {number | undefined} */
  #maxPts;
  #reorderDelay = 0; // From the last DTS to `#maxPts`, in 90 kHz ticks.

  /**
   * Lowers the first DTS in `media` until its PTS is at least the recorded reorder delay later.
   * @param {Uint8Array} media
   */
  preventOverlap(media) {
    const [pes] = listFrameHeaders(media);
    if (!pes || !hasDts(pes)) return;
    const maxDts = (readPts(pes) - this.#reorderDelay + TIMESTAMP_MODULUS) % TIMESTAMP_MODULUS;
    if (subtractTimestamps(readDts(pes), maxDts) > 0) writeDts(pes, maxDts);
  }

  /**
   * `isContinuation` means that `media` directly follows that of the previous call.
   * @param {Uint8Array} media
   * @param {boolean} isContinuation
   */
  recordTimestamps(media, isContinuation) {
    if (!isContinuation) [this.#maxPts, this.#reorderDelay] = [undefined, 0];
    for (const pes of listFrameHeaders(media)) {
      const pts = readPts(pes);
      if (subtractTimestamps(pts, this.#maxPts ?? pts) >= 0) this.#maxPts = pts;
      this.#reorderDelay = subtractTimestamps(this.#maxPts, readDts(pes));
    }
  }
}

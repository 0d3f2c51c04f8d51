// An input that stalls within a frame can end a media segment there, and hls.js would pass that part to the decoder.

import { findH264Pid, getPayload, listPackets, readPid } from './hls_track_filter.js';

// In 90 kHz ticks. Timestamps from RTMP are rounded to milliseconds.
const TIMESTAMP_TOLERANCE = 450;

/** @param {Uint8Array} packet */
const startsUnit = (packet) => packet[1] & 0x40;
/** @param {Uint8Array} packet */
const hasPayload = (packet) => packet[3] & 0x10;
/**
 * Only the last packet of a PES packet has more of an adaptation field than flags and a PCR.
 * @param {Uint8Array} packet
 */
const hasStuffing = (packet) => packet[3] & 0x20 && (packet[4] === 0 || packet[4] > 7 || packet[5] === 0);

/** @param {Uint8Array[]} packets */
function concatenatePackets(packets) {
  const media = new Uint8Array(packets.length * packets[0].length);
  packets.forEach((packet, index) => media.set(packet, index * packet.length));
  return media;
}

/**
 * It wraps at 2 ** 33, so subtract with `| 0`.
 * @param {Uint8Array} bytes
 */
export function readTimestamp([first, second, third, fourth, fifth]) {
  return ((first >> 1) & 7) * 2 ** 30 + ((second << 22) | ((third >> 1) << 15) | (fourth << 7) | (fifth >> 1));
}

/**
 * Returns how many of the frames that begin with `startPackets` leave no B-frame missing in presentation order.
 * After a discontinuity, hls.js would put the keyframe into such a hole, and Chromium would then omit its whole GOP.
 * @param {Uint8Array[]} startPackets
 */
function countContiguousFrames(startPackets) {
  const headers = startPackets.map(getPayload);
  if (headers.length === 0 || headers.some((pes) => pes.length < 19 || !(pes[7] & 0x80))) return headers.length;
  /**
   * @param {Uint8Array} pes
   * @param {number} offset
   */
  const readTime = (pes, offset) => (readTimestamp(pes.subarray(offset)) - readTimestamp(headers[0].subarray(9))) | 0;
  const presentationTimes = headers.map((pes) => readTime(pes, 9));
  const decodingTimes = headers.map((pes) => readTime(pes, pes[7] & 0x40 ? 14 : 9));
  /** @param {number} count */
  const measureDelay = (count) => Math.max(...presentationTimes.slice(0, count)) - decodingTimes[count - 1];
  const anchorIndex = presentationTimes.indexOf(Math.max(...presentationTimes));
  const hasHole = anchorIndex > 0 && measureDelay(headers.length) > measureDelay(anchorIndex) + TIMESTAMP_TOLERANCE;
  return hasHole ? anchorIndex : headers.length;
}

// Moves a last frame that may be incomplete to the next media segment. That does a complete one no harm.
export class HlsFrameJoiner {
  /** @type {Uint8Array[]} */
  #heldPackets = [];

  /**
   * `isContinuation` means that `media` directly follows that of the previous call.
   * With `holdsGroup`, a last P-frame that lacks some of its B-frames moves too.
   * `adaptMedia` replaces the result, without the frames from the previous call unless `media` completes one of them.
   * @param {Uint8Array} media
   * @param {boolean} isContinuation
   * @param {boolean} holdsGroup
   * @param {(media: Uint8Array) => Uint8Array} adaptMedia
   */
  joinFrames(media, isContinuation, holdsGroup, adaptMedia) {
    const pid = findH264Pid(media);
    /** @param {Uint8Array} packet */
    const isVideo = (packet) => readPid(packet, 1) === pid && hasPayload(packet);
    /** @param {Uint8Array} packet */
    const startsFrame = (packet) => isVideo(packet) && startsUnit(packet);
    const previousPackets = isContinuation ? this.#heldPackets : [];
    const packets = listPackets(media);
    const frameStarts = packets.filter(startsFrame);
    const mayEndInFrame = frameStarts.length > 1 && !hasStuffing(packets.filter(isVideo).pop());
    const wholeFrameStarts = mayEndInFrame ? frameStarts.slice(0, -1) : frameStarts;
    const firstHeldPacket = frameStarts[holdsGroup ? countContiguousFrames(wholeFrameStarts) : wholeFrameStarts.length];
    const tail = firstHeldPacket ? packets.splice(packets.indexOf(firstHeldPacket)) : [];
    this.#heldPackets = tail.filter(isVideo);
    const ownMedia = firstHeldPacket ? concatenatePackets([...packets, ...tail.filter((packet) => !isVideo(packet))]) : media;
    if (previousPackets.length === 0) return adaptMedia(ownMedia);
    /** @param {Uint8Array} target */
    const prependFrames = (target) => {
      const targetPackets = listPackets(target);
      const index = Math.max(targetPackets.findIndex(isVideo), 0);
      return concatenatePackets([...targetPackets.slice(0, index), ...previousPackets, ...targetPackets.slice(index)]);
    };
    const completesFrame = packets.find(isVideo) !== frameStarts[0];
    return completesFrame ? adaptMedia(prependFrames(ownMedia)) : prependFrames(adaptMedia(ownMedia));
  }
}

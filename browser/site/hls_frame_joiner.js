// An input that stalls within a frame can end a media segment there, and hls.js would pass that part to the decoder.

import { findH264Pid, listPackets, readPid } from './hls_track_filter.js';

const startsUnit = (packet) => packet[1] & 0x40;
const hasPayload = (packet) => packet[3] & 0x10;
// Only the last packet of a PES packet has more of an adaptation field than flags and a PCR.
const hasStuffing = (packet) => packet[3] & 0x20 && (packet[4] === 0 || packet[4] > 7 || packet[5] === 0);

function concatenatePackets(packets) {
  const media = new Uint8Array(packets.length * packets[0].length);
  packets.forEach((packet, index) => media.set(packet, index * packet.length));
  return media;
}

// Moves a last frame that may be incomplete to the next media segment. That does a complete one no harm.
export class HlsFrameJoiner {
  #heldPackets = [];

  // `isContinuation` means that `media` directly follows that of the previous call.
  joinFrames(media, isContinuation) {
    const pid = findH264Pid(media);
    const isVideo = (packet) => readPid(packet, 1) === pid && hasPayload(packet);
    const startsFrame = (packet) => isVideo(packet) && startsUnit(packet);
    const previousPackets = isContinuation ? this.#heldPackets : [];
    const packets = listPackets(media);
    const firstIndex = Math.max(packets.findIndex(isVideo), 0);
    const lastIndex = packets.findLastIndex(startsFrame);
    const holdsFrame = lastIndex > packets.findIndex(startsFrame) && !hasStuffing(packets.findLast(isVideo));
    const tail = holdsFrame ? packets.splice(lastIndex) : [];
    this.#heldPackets = tail.filter(isVideo);
    if (!holdsFrame && previousPackets.length === 0) return media;
    return concatenatePackets([...packets.slice(0, firstIndex), ...previousPackets, ...packets.slice(firstIndex),
      ...tail.filter((packet) => !isVideo(packet))]);
  }
}

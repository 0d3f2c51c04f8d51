// hls.js decodes a whole media segment with one AAC configuration, and a frame of another is a decode error.

import { findAacPid, getPayload, listPackets, readPid } from './hls_track_filter.js';

const ADTS_HEADER_SIZE = 7;
const NULL_PID_BYTES = [0x1F, 0xFF];

/**
 * Returns the profile, sample rate and channel count of each ADTS frame in the PES packet `packets`, as one number.
 * @param {Uint8Array[]} packets
 */
function listConfigurations(packets) {
  const pes = packets.flatMap((packet) => [...getPayload(packet)]);
  const configurations = [];
  let offset = 9 + pes[8];
  while (offset + ADTS_HEADER_SIZE <= pes.length && pes[offset] === 0xFF && (pes[offset + 1] & 0xF6) === 0xF0) {
    configurations.push(((pes[offset + 2] & 0xFD) << 8) | (pes[offset + 3] & 0xC0));
    offset += Math.max(((pes[offset + 3] & 3) << 11) | (pes[offset + 4] << 3) | (pes[offset + 5] >> 5), ADTS_HEADER_SIZE);
  }
  return configurations;
}

// Keeps, for one instance of hls.js, the configuration with which its first AAC media segment ends.
export class HlsAacFilter {
  /** @type {number | undefined} */
  #configuration;

  /**
   * Turns PES packets with another configuration into null packets. Returns whether `media` ends with another.
   * @param {Uint8Array} media
   */
  hideOtherConfigurations(media) {
    const pid = findAacPid(media);
    const pesPackets = [];
    for (const packet of listPackets(media).filter((each) => readPid(each, 1) === pid)) {
      if (packet[1] & 0x40) pesPackets.push([]);
      pesPackets.slice(-1)[0]?.push(packet);
    }
    const configurations = pesPackets.map(listConfigurations);
    const lastConfiguration = configurations.flat().slice(-1)[0] ?? this.#configuration;
    this.#configuration ??= lastConfiguration;
    /**
     * @param {unknown} _
     * @param {number} index
     */
    const isOther = (_, index) => configurations[index].some((each) => each !== this.#configuration);
    for (const packet of pesPackets.filter(isOther).flat()) packet.set(NULL_PID_BYTES, 1);
    return lastConfiguration !== this.#configuration;
  }
}

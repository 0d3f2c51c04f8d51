// FFmpeg writes the last audio before a track's outage only after that outage. If a new instance of hls.js took its time
// base from that PES packet, playback would start later by the length of the outage.

import { readTimestamp } from './hls_frame_joiner.js';
import { getPayload, listPackets, readPid } from './hls_track_filter.js';

// In 90 kHz ticks, between two consecutive PES packets.
const MAX_TIMESTAMP_STEP = 2 * 90_000;
const NULL_PID_BYTES = [0x1F, 0xFF];

/**
 * Turns the first PES packet of `pid` into null packets if the second one is much later.
 * @param {Uint8Array} media
 * @param {number} pid
 */
export function hideStaleAudio(media, pid) {
  const packets = listPackets(media).filter((packet) => readPid(packet, 1) === pid);
  const starts = packets.filter((packet) => packet[1] & 0x40).slice(0, 2);
  const headers = starts.map(getPayload).filter((pes) => pes.length >= 14 && pes[7] & 0x80);
  if (headers.length < 2) return;
  const [firstTime, secondTime] = headers.map((pes) => readTimestamp(pes.subarray(9)));
  if (((secondTime - firstTime) | 0) <= MAX_TIMESTAMP_STEP) return;
  for (const packet of packets.slice(0, packets.indexOf(starts[1]))) packet.set(NULL_PID_BYTES, 1);
}

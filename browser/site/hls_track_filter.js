// Finds the tracks of an HLS media segment, and hides from hls.js those that it must not select.

const PACKET_SIZE = 188;
const MPEG_AUDIO_TYPES = [0x03, 0x04];
const AAC_TYPE = 0x0F;
const H264_TYPE = 0x1B;
const PRIVATE_TYPE = 0x06;
const UNKNOWN_TYPE = 0xFF;
const REGISTRATION_TAG = 0x05;
// The codecs of src/media/ts/program_tracker.cpp that hls.js lacks, by stream type, and for private data by descriptor.
const UNPLAYABLE_AUDIO = {
  types: { 0x11: 'AAC LATM', 0x81: 'AC-3', 0x87: 'E-AC-3' },
  descriptors: { 0x6A: 'AC-3', 0x7A: 'E-AC-3', Opus: 'Opus' },
};
const UNPLAYABLE_VIDEO = {
  types: {
    0x01: 'MPEG-1 video', 0x02: 'MPEG-2 video', 0x10: 'MPEG-4 Visual', 0x21: 'JPEG 2000', 0x24: 'HEVC', 0x33: 'VVC',
    0x42: 'AVS', 0xEA: 'VC-1',
  },
  descriptors: { AV01: 'AV1' },
};

/**
 * @param {Uint8Array} bytes
 * @param {number} offset
 */
export const readPid = (bytes, offset) => ((bytes[offset] & 0x1F) << 8) | bytes[offset + 1];
/** @param {Uint8Array} packet */
export const getPayload = (packet) => packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
/**
 * @param {Uint8Array} bytes
 * @param {number} offset
 */
const readLength = (bytes, offset) => ((bytes[offset] & 0x0F) << 8) | bytes[offset + 1];

/** @param {Uint8Array} media */
export function listPackets(media) {
  const length = Math.floor(media.length / PACKET_SIZE);
  return Array.from({ length }, (_, index) => media.subarray(index * PACKET_SIZE, (index + 1) * PACKET_SIZE));
}

/**
 * Returns, by PID, the payloads of the packets that start a section or a PES packet.
 * @param {Uint8Array} media
 */
function collectUnitStarts(media) {
  const starts = new Map();
  for (const packet of listPackets(media)) {
    if (!(packet[1] & 0x40)) continue;
    const pid = readPid(packet, 1);
    if (!starts.has(pid)) starts.set(pid, []);
    starts.get(pid).push(getPayload(packet));
  }
  return starts;
}

/**
 * A PES packet need not start with a frame, and other bytes can look like a header, so the majority decides.
 * @param {Uint8Array[]} pesStarts
 */
function isLayer2(pesStarts) {
  const frames = pesStarts.map((pes) => pes.subarray(9 + pes[8]));
  return 2 * frames.filter((frame) => frame[0] === 0xFF && (frame[1] & 0xE6) === 0xE4).length > frames.length;
}

/**
 * ITU-T H.222.0, Section 2.4.4. Like hls.js, it reads only the first packet of a section.
 * @param {Map<number, Uint8Array[]>} starts
 * @param {number} pid
 */
const listSections = (starts, pid) => (starts.get(pid) ?? []).map((payload) => payload.subarray(1 + payload[0]));
/** @param {Uint8Array} section */
const getEndOffset = (section) => Math.min(readLength(section, 1) - 1, section.length);

/**
 * Each entry has a program_number and the PID of its PMT.
 * @param {Map<number, Uint8Array[]>} starts
 */
function* listPatEntries(starts) {
  for (const pat of listSections(starts, 0)) {
    for (let offset = 8; offset + 4 <= getEndOffset(pat); offset += 4) yield pat.subarray(offset, offset + 4);
  }
}

/**
 * @param {Map<number, Uint8Array[]>} starts
 * @param {Uint8Array[]} patEntries
 */
function listPmts(starts, patEntries = [...listPatEntries(starts)]) {
  const pmtPids = new Set(patEntries.map((entry) => readPid(entry, 2)));
  return [...pmtPids].flatMap((pid) => listSections(starts, pid)).filter(([tableId]) => tableId === 2);
}

/** @param {Uint8Array} pmt */
function* listTrackEntries(pmt) {
  for (let offset = 12 + readLength(pmt, 10); offset + 5 <= getEndOffset(pmt); offset += 5 + readLength(pmt, offset + 3)) {
    yield pmt.subarray(offset);
  }
}

/**
 * @param {Map<number, Uint8Array[]>} starts
 * @param {Uint8Array[]} [patEntries]
 */
const listPmtEntries = (starts, patEntries) => listPmts(starts, patEntries).flatMap((pmt) => [...listTrackEntries(pmt)]);
/**
 * @param {Uint8Array[]} entries
 * @param {number[]} types
 */
const listPids = (entries, types) => entries.filter(([type]) => types.includes(type)).map((entry) => readPid(entry, 1));

/**
 * hls.js selects a PMT's first entry of `types`, so this hides those before `pid`.
 * @param {Map<number, Uint8Array[]>} starts
 * @param {number[]} types
 * @param {number} pid
 */
function hidePrecedingTracks(starts, types, pid) {
  for (const pmt of listPmts(starts)) {
    const entries = [...listTrackEntries(pmt)].filter(([type]) => types.includes(type));
    const hiddenCount = Math.max(listPids(entries, types).indexOf(pid), 0);
    for (const entry of entries.slice(0, hiddenCount)) entry[0] = UNKNOWN_TYPE;
  }
}

/**
 * Selects the first of `pids` with packets. A listed `previousPid` needs none, and is replaced only by a preceding PID
 * that satisfies `canReplace`. The result then has `isReplacement`, and needs a new instance of hls.js.
 * @param {Map<number, Uint8Array[]>} starts
 * @param {number[]} pids
 * @param {number} previousPid
 * @param {(pid: number) => boolean} canReplace
 */
function selectPid(starts, pids, previousPid, canReplace) {
  const listsPrevious = pids.includes(previousPid);
  /** @param {number} pid */
  const isEligible = (pid) => pid === previousPid || (starts.has(pid) && (!listsPrevious || canReplace(pid)));
  const pid = pids.find(isEligible) ?? previousPid;
  return { pid, isReplacement: listsPrevious && pid !== previousPid };
}

/**
 * hls.js reads only the first entry of a PAT. Replaces all with the lowest-numbered program, preferably one with H.264 packets.
 * Returns the result of selectPid for its video track.
 * @param {Uint8Array} media
 * @param {number} previousPid
 */
export function selectProgram(media, previousPid) {
  const starts = collectUnitStarts(media);
  const entries = [...listPatEntries(starts)];
  /** @param {Uint8Array} entry */
  const readNumber = ([high, low]) => (high << 8) | low; // 0 is the network table.
  const programs = entries.filter(readNumber).sort((left, right) => readNumber(left) - readNumber(right));
  const videoPids = programs.map((program) => [...new Set(listPids(listPmtEntries(starts, [program]), [H264_TYPE]))]);
  const track = selectPid(starts, [...new Set(videoPids.flat())], previousPid, (pid) => startsWithKeyframe(media, pid));
  const selected = programs.find((_, index) => videoPids[index].includes(track.pid))
    ?? programs.find((_, index) => videoPids[index].length > 0) ?? programs[0];
  if (selected) entries.forEach((entry) => entry.set(selected));
  hidePrecedingTracks(starts, [H264_TYPE], track.pid);
  return track;
}

/**
 * Call after hideUnplayableAudio. Returns the result of selectPid. The first track is omitted only at a recognizable
 * random access point: in H.264 without the random_access_indicator, the page could never return to that track.
 * @param {Uint8Array} media
 * @param {number} previousPid
 * @param {boolean} isDiscontinuity
 */
export function selectAudioTrack(media, previousPid, isDiscontinuity) {
  const starts = collectUnitStarts(media);
  const types = [AAC_TYPE, ...MPEG_AUDIO_TYPES];
  const isRandomAccessPoint = findH264Pid(media) === undefined || startsWithKeyframe(media);
  /**
   * @param {number} pid
   * @param {number} index
   */
  const isCandidate = (pid, index) => isRandomAccessPoint || index === 0 || pid === previousPid;
  const pids = listPids(listPmtEntries(starts), types).filter(isCandidate);
  const track = selectPid(starts, pids, previousPid, () => isRandomAccessPoint || isDiscontinuity);
  hidePrecedingTracks(starts, types, track.pid);
  return track;
}

/**
 * Returns undefined if neither table has the codec of the PMT entry `entry`.
 * @param {Uint8Array} entry
 * @param {{types: Record<number, string>, descriptors: Record<number | string, string>}} tables
 */
function findCodecName(entry, { types, descriptors }) {
  if (entry[0] !== PRIVATE_TYPE) return types[entry[0]];
  const bytes = entry.subarray(5, 5 + readLength(entry, 3));
  for (let offset = 0; offset + 2 <= bytes.length; offset += 2 + bytes[offset + 1]) {
    const tag = bytes[offset];
    const name = descriptors[tag === REGISTRATION_TAG ? String.fromCharCode(...bytes.subarray(offset + 2, offset + 6)) : tag];
    if (name) return name;
  }
  return undefined;
}

/**
 * Changes the stream types in the PMTs of `media`, whose CRC hls.js ignores. Returns the name of a hidden codec, or ''.
 * @param {Uint8Array} media
 * @param {boolean} hidesLayer2
 */
export function hideUnplayableAudio(media, hidesLayer2) {
  const starts = collectUnitStarts(media);
  let codecName = '';
  for (const entry of listPmtEntries(starts)) {
    const name = findCodecName(entry, UNPLAYABLE_AUDIO);
    if (name || (hidesLayer2 && MPEG_AUDIO_TYPES.includes(entry[0]) && isLayer2(starts.get(readPid(entry, 1)) ?? []))) {
      codecName = name ?? 'MPEG audio';
      entry[0] = UNKNOWN_TYPE;
    }
  }
  return codecName;
}

/**
 * hls.js fails at any HEVC entry. Returns the name of a hidden codec that has packets or is `previousName`.
 * Returns '' if there is none, or if the program also lists H.264.
 * @param {Uint8Array} media
 * @param {string} previousName
 */
export function hideUnplayableVideo(media, previousName) {
  const starts = collectUnitStarts(media);
  const entries = listPmtEntries(starts);
  let codecName = '';
  for (const entry of entries) {
    const name = findCodecName(entry, UNPLAYABLE_VIDEO);
    if (!name) continue;
    if (name === previousName || starts.has(readPid(entry, 1))) codecName ||= name;
    entry[0] = UNKNOWN_TYPE;
  }
  return entries.some(([type]) => type === H264_TYPE) ? '' : codecName;
}

/**
 * Returns a text that differs between media segments which need different source buffers, or '' if no PMT lists a track.
 * @param {Uint8Array} media
 * @param {boolean} distinguishesAudioCodecs
 */
export function describeTracks(media, distinguishesAudioCodecs) {
  const types = listPmtEntries(collectUnitStarts(media)).map(([type]) => type);
  const audioType = types.find((type) => type === AAC_TYPE || MPEG_AUDIO_TYPES.includes(type));
  const audioName = distinguishesAudioCodecs && audioType === AAC_TYPE ? 'aac' : 'audio';
  return (types.includes(H264_TYPE) ? 'video,' : '') + (audioType ? audioName : '');
}

/**
 * Returns undefined if `media` has no track of `streamType`.
 * @param {Uint8Array} media
 * @param {number} streamType
 */
function findPid(media, streamType) {
  const entry = listPmtEntries(collectUnitStarts(media)).find(([type]) => type === streamType);
  return entry && readPid(entry, 1);
}

/** @param {Uint8Array} media */
export const findAacPid = (media) => findPid(media, AAC_TYPE);
/** @param {Uint8Array} media */
export const findH264Pid = (media) => findPid(media, H264_TYPE);

/**
 * Whether the first payload of `pid` has the random_access_indicator.
 * @param {Uint8Array} media
 * @param {number} pid
 */
export function startsWithKeyframe(media, pid = findH264Pid(media)) {
  const packet = listPackets(media).find((each) => readPid(each, 1) === pid && each[3] & 0x10);
  return Boolean(packet && packet[3] & 0x20 && packet[4] > 0 && packet[5] & 0x40);
}

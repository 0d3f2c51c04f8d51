// Finds the tracks of an HLS media segment, and hides from hls.js the audio that would stop the picture too.

const PACKET_SIZE = 188;
const MPEG_AUDIO_TYPES = [0x03, 0x04];
const AAC_TYPE = 0x0F;
const H264_TYPE = 0x1B;
const EAC3_TYPE = 0x87;
const UNKNOWN_TYPE = 0xFF;

export const readPid = (bytes, offset) => ((bytes[offset] & 0x1F) << 8) | bytes[offset + 1];
export const getPayload = (packet) => packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
const readLength = (bytes, offset) => ((bytes[offset] & 0x0F) << 8) | bytes[offset + 1];

export function listPackets(media) {
  const length = Math.floor(media.length / PACKET_SIZE);
  return Array.from({ length }, (_, index) => media.subarray(index * PACKET_SIZE, (index + 1) * PACKET_SIZE));
}

// Returns, by PID, the payloads of the packets that start a section or a PES packet.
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

// A PES packet need not start with a frame, and other bytes can look like a header, so the majority decides.
function isLayer2(pesStarts) {
  const frames = pesStarts.map((pes) => pes.subarray(9 + pes[8]));
  return 2 * frames.filter((frame) => frame[0] === 0xFF && (frame[1] & 0xE6) === 0xE4).length > frames.length;
}

// ITU-T H.222.0, Section 2.4.4. Like hls.js, it reads only the first packet of a section.
const listSections = (starts, pid) => (starts.get(pid) ?? []).map((payload) => payload.subarray(1 + payload[0]));
const getEndOffset = (section) => Math.min(readLength(section, 1) - 1, section.length);

// Each entry has a program_number and the PID of its PMT.
function* listPatEntries(starts) {
  for (const pat of listSections(starts, 0)) {
    for (let offset = 8; offset + 4 <= getEndOffset(pat); offset += 4) yield pat.subarray(offset, offset + 4);
  }
}

function* listPmtEntries(starts, patEntries = [...listPatEntries(starts)]) {
  const pmtPids = new Set(patEntries.map((entry) => readPid(entry, 2)));
  for (const pmt of [...pmtPids].flatMap((pid) => listSections(starts, pid)).filter(([tableId]) => tableId === 2)) {
    for (let offset = 12 + readLength(pmt, 10); offset + 5 <= getEndOffset(pmt); offset += 5 + readLength(pmt, offset + 3)) {
      yield pmt.subarray(offset);
    }
  }
}

// hls.js reads only the first entry of a PAT. Replaces all with the lowest-numbered program, preferably one with H.264 packets.
// Returns its number if it has had such packets. As `previousNumber`, that keeps the choice through media without a frame.
export function selectProgram(media, previousNumber) {
  const starts = collectUnitStarts(media);
  const entries = [...listPatEntries(starts)];
  const readNumber = ([high, low]) => (high << 8) | low; // 0 is the network table.
  const programs = entries.filter(readNumber).sort((left, right) => readNumber(left) - readNumber(right));
  const findVideoEntry = (program) => [...listPmtEntries(starts, [program])].find(([type]) => type === H264_TYPE);
  const videoPrograms = programs.filter(findVideoEntry);
  const active = videoPrograms.find((program) => readNumber(program) === previousNumber)
    ?? videoPrograms.find((program) => starts.has(readPid(findVideoEntry(program), 1)));
  const selected = active ?? videoPrograms[0] ?? programs[0];
  if (selected) entries.forEach((entry) => entry.set(selected));
  return active ? readNumber(active) : previousNumber;
}

// Changes the stream types in the PMTs of `media`, whose CRC hls.js ignores. Returns the name of a hidden codec, or ''.
export function hideUnplayableAudio(media, hidesLayer2) {
  const starts = collectUnitStarts(media);
  let codecName = '';
  for (const entry of listPmtEntries(starts)) {
    const isEac3 = entry[0] === EAC3_TYPE;
    if (isEac3 || (hidesLayer2 && MPEG_AUDIO_TYPES.includes(entry[0]) && isLayer2(starts.get(readPid(entry, 1)) ?? []))) {
      codecName = isEac3 ? 'E-AC-3' : 'MPEG audio';
      entry[0] = UNKNOWN_TYPE;
    }
  }
  return codecName;
}

// Returns a text that differs between media segments which need different source buffers, or '' if no PMT lists a track.
export function describeTracks(media, distinguishesAudioCodecs) {
  const types = [...listPmtEntries(collectUnitStarts(media))].map(([type]) => type);
  const audioType = types.find((type) => type === AAC_TYPE || MPEG_AUDIO_TYPES.includes(type));
  const audioName = distinguishesAudioCodecs && audioType === AAC_TYPE ? 'aac' : 'audio';
  return (types.includes(H264_TYPE) ? 'video,' : '') + (audioType ? audioName : '');
}

// Returns undefined if `media` has no track of `streamType`.
function findPid(media, streamType) {
  const entry = [...listPmtEntries(collectUnitStarts(media))].find(([type]) => type === streamType);
  return entry && readPid(entry, 1);
}

export const findAacPid = (media) => findPid(media, AAC_TYPE);
export const findH264Pid = (media) => findPid(media, H264_TYPE);

// Whether the first H.264 payload has the random_access_indicator.
export function startsWithKeyframe(media) {
  const pid = findH264Pid(media);
  const packet = listPackets(media).find((each) => readPid(each, 1) === pid && each[3] & 0x10);
  return Boolean(packet && packet[3] & 0x20 && packet[4] > 0 && packet[5] & 0x40);
}

// Writes fragmented MP4 with one track (ISO/IEC 14496-12), for a SourceBuffer.

const VIDEO_TIMESCALE = 90_000;
const TRACK_ID = 1;
const SYNC_SAMPLE_FLAGS = 0x02000000;
const DEPENDENT_SAMPLE_FLAGS = 0x01010000;
const IDENTITY_MATRIX = [0x10000, 0, 0, 0, 0x10000, 0, 0, 0, 0x40000000];
// By the first part of a codec's name: the types of its sample entry and its configuration box.
/** @type {Record<string, [string, string]>} */
const BOX_TYPES = {
  'avc1': ['avc1', 'avcC'], 'hvc1': ['hvc1', 'hvcC'], 'av01': ['av01', 'av1C'], 'mp4a': ['mp4a', 'esds'], 'mp3': ['mp4a', 'esds'],
  'ac-3': ['ac-3', 'dac3'], 'ec-3': ['ec-3', 'dec3'], 'opus': ['Opus', 'dOps'],
};

/** @param {ArrayLike<number>[]} parts */
export function joinBytes(parts) {
  const bytes = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/** @param {number[]} values Of 32 bits each. */
function encodeWords(...values) {
  return values.flatMap((value) => [value >>> 24, value >>> 16 & 0xFF, value >>> 8 & 0xFF, value & 0xFF]);
}

/** @param {string} text */
function encodeText(text) {
  return [...text].map((character) => character.charCodeAt(0));
}

/**
 * @param {string} type
 * @param {ArrayLike<number>[]} parts
 */
function makeBox(type, ...parts) {
  return joinBytes([encodeWords(parts.reduce((size, part) => size + part.length, 8)), encodeText(type), ...parts]);
}

/** @param {TrackFormat} format */
function getTimescale(format) {
  return format.sample_rate || VIDEO_TIMESCALE;
}

/**
 * The descriptors of ISO/IEC 14496-1, Section 7.2.6.
 * @param {TrackFormat} format
 */
function makeStreamDescriptor({ codec, configuration }) {
  const specific = configuration.length ? [5, configuration.length, ...configuration] : [];
  const decoder = [codec === 'mp3' ? 0x6B : 0x40, 0x15, 0, 0, 0, ...encodeWords(0, 0), ...specific];
  return [...encodeWords(0), 3, decoder.length + 8, 0, TRACK_ID, 0, 4, decoder.length, ...decoder, 6, 1, 2];
}

/** @param {TrackFormat} format */
function makeSampleEntry(format) {
  const [entryType, configurationType] = BOX_TYPES[format.codec.split('.')[0]];
  const configuration = makeBox(configurationType, configurationType === 'esds' ? makeStreamDescriptor(format) : format.configuration);
  if (!format.width) {
    const rateField = format.sample_rate > 0xFFFF ? 0 : format.sample_rate << 16;
    return makeBox(entryType, encodeWords(0, 1, 0, 0, format.channel_count << 16 | 16, 0, rateField), configuration);
  }
  const fields = encodeWords(0, 1, 0, 0, 0, 0, format.width << 16 | format.height, 72 << 16, 72 << 16, 0);
  return makeBox(entryType, fields, [0, 1], new Uint8Array(32), encodeWords(0x18FFFF), configuration,
                 makeBox('pasp', encodeWords(...format.pixel_aspect_ratio)));
}

/** @param {TrackFormat} format */
export function makeInitializationSegment(format) {
  const { width, height, pixel_aspect_ratio: [horizontalSpacing, verticalSpacing] } = format;
  const timescale = getTimescale(format);
  const sampleTable = makeBox('stbl', makeBox('stsd', encodeWords(0, 1), makeSampleEntry(format)),
                              ...['stts', 'stsc', 'stco'].map((type) => makeBox(type, encodeWords(0, 0))),
                              makeBox('stsz', encodeWords(0, 0, 0)));
  const media = makeBox(
    'mdia', makeBox('mdhd', encodeWords(0, 0, 0, timescale, 0, 0x55C40000)),
    makeBox('hdlr', encodeWords(0, 0), encodeText(width ? 'vide' : 'soun'), new Uint8Array(13)),
    makeBox('minf', width ? makeBox('vmhd', encodeWords(1, 0, 0)) : makeBox('smhd', encodeWords(0, 0)),
            makeBox('dinf', makeBox('dref', encodeWords(0, 1), makeBox('url ', encodeWords(1)))), sampleTable));
  const displayWidth = Math.round(width * horizontalSpacing / verticalSpacing);
  const trackHeader = makeBox('tkhd', encodeWords(3, 0, 0, TRACK_ID, 0, 0, 0, 0, 0, width ? 0 : 0x01000000, ...IDENTITY_MATRIX,
                                                  displayWidth << 16, height << 16));
  const movieHeader = makeBox('mvhd', encodeWords(0, 0, 0, timescale, 0, 0x10000, 0x01000000, 0, 0, ...IDENTITY_MATRIX),
                              new Uint8Array(24), encodeWords(TRACK_ID + 1));
  return joinBytes([
    makeBox('ftyp', encodeText('isom'), encodeWords(1), encodeText('isomiso6')),
    makeBox('moov', movieHeader, makeBox('trak', trackHeader, media), makeBox('mvex', makeBox('trex', encodeWords(0, TRACK_ID, 1, 0, 0, 0)))),
  ]);
}

/**
 * Returns the parts of a media segment.
 * @param {Sample[]} samples Of one format, in decoding order.
 */
export function makeFragment(samples) {
  /** @param {number} time */
  const toTicks = (time) => Math.max(0, Math.round(time * getTimescale(samples[0].format)));
  const decodeTimes = samples.map((sample) => toTicks(sample.decode_time));
  const last = samples[samples.length - 1];
  decodeTimes.push(toTicks(last.decode_time + last.duration));
  const entries = samples.map((sample, index) => encodeWords(
    Math.max(0, decodeTimes[index + 1] - decodeTimes[index]), sample.data.length,
    sample.is_keyframe ? SYNC_SAMPLE_FLAGS : DEPENDENT_SAMPLE_FLAGS, toTicks(sample.time) - decodeTimes[index]));
  /** @param {number} dataOffset */
  const makeHeader = (dataOffset) => makeBox('moof', makeBox('mfhd', encodeWords(0, 1)), makeBox(
    'traf', makeBox('tfhd', encodeWords(0x020000, TRACK_ID)),
    makeBox('tfdt', encodeWords(0x01000000, Math.floor(decodeTimes[0] / 2 ** 32), decodeTimes[0] % 2 ** 32)),
    makeBox('trun', encodeWords(0x01000F01, samples.length, dataOffset), ...entries)));
  const dataSize = samples.reduce((size, sample) => size + sample.data.length, 0);
  return [makeHeader(makeHeader(0).length + 8), encodeWords(8 + dataSize), encodeText('mdat'), ...samples.map((sample) => sample.data)];
}

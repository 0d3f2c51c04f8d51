// Decodes the CEA-608 captions in the SEI messages of H.264 and HEVC (ATSC A/53, Part 4). It uses no DOM.

import { Cta608Parser, extractCta608DataFromSample } from './cml-608.js';

const H264_SEI_TYPE = 6;
const HEVC_PREFIX_SEI_TYPE = 39;

/**
 * Returns the caption bytes of both fields. The library guesses each unit's codec, so it gets only SEI units.
 * @param {Frame} frame
 */
function extractFields({ data, format }) {
  const view = new DataView(data.buffer, data.byteOffset, data.length);
  /** @type {number[][]} */
  const fields = [[], []];
  if (format.codec.startsWith('av01')) return fields;
  for (let offset = 0, size; offset + 4 < data.length; offset += size) {
    size = 4 + view.getUint32(offset);
    const header = data[offset + 4];
    if (format.codec.startsWith('avc') ? (header & 0x1F) !== H264_SEI_TYPE : header >> 1 !== HEVC_PREFIX_SEI_TYPE) continue;
    try {
      extractCta608DataFromSample(view, offset, size).forEach((bytes, index) => fields[index].push(...bytes));
    } catch (error) {
      console.debug(error); // A truncated message.
    }
  }
  return fields;
}

export class CaptionDecoder {
  #handleCaption;
  /** @type {Cta608Parser[]} */
  #parsers = [];
  /** @type {{time: number, fields: number[][]}[]} */
  #pendingFrames = []; // Caption bytes are in presentation order, unlike frames.

  /** @param {(caption: Caption) => void} handleCaption A caption that stays on screen comes in consecutive pieces. */
  constructor(handleCaption) {
    this.#handleCaption = handleCaption;
    this.resetState();
  }

  // Call at a break in the media.
  resetState() {
    this.#pendingFrames = [];
    this.#parsers = /** @type {const} */ ([1, 3]).map((number) => new Cta608Parser(number, this.#makeOutput(number), this.#makeOutput(number + 1)));
  }

  /** @param {Frame[]} frames In decoding order. */
  readFrames(frames) {
    if (frames.length === 0) return;
    const last = frames[frames.length - 1];
    const endTime = last.decode_time + last.duration; // No later frame is shown before it.
    const pending = [...this.#pendingFrames, ...frames.map((frame) => ({ time: frame.time, fields: extractFields(frame) }))];
    this.#pendingFrames = pending.filter(({ time }) => time >= endTime);
    for (const { time, fields } of pending.filter((each) => each.time < endTime).sort((first, second) => first.time - second.time)) {
      fields.forEach((bytes, index) => bytes.length > 0 && this.#parsers[index].addData(time, bytes));
    }
    for (const parser of this.#parsers) parser.cueSplitAtTime(endTime);
  }

  /** @param {number} channelNumber */
  #makeOutput(channelNumber) {
    return {
      /** @type {import('./cml-608.js').CueHandler['newCue']} */
      newCue: (startTime, endTime, { rows }) => {
        const lines = rows.map((row) => row.getTextString().trim());
        const text = lines.filter(Boolean).join('\n');
        const isAtTop = lines.findIndex(Boolean) < rows.length / 3;
        if (text && endTime > startTime) this.#handleCaption({ channel: `CC${channelNumber}`, startTime, endTime, text, isAtTop });
      },
    };
  }
}

// A SourceBuffer with a queue of its operations. It follows changes of the format and of the codec.

import { RAW_MP3_TYPE, findMediaType } from './codecs.js';
import { joinBytes, makeFragment, makeInitializationSegment } from './mp4_boxes.js';

export class TrackBuffer {
  #buffer;
  #type;
  #handlers;
  /** @type {TrackFormat | null} */
  #format = null;
  /** @type {(() => void)[]} */
  #operations = []; // Each starts an update of the buffer.

  /**
   * @param {MediaSource} source
   * @param {TrackFormat} format Of the first sample.
   * @param {{handleIdle(): void, handleError(message: string): void}} handlers
   */
  constructor(source, format, handlers) {
    this.#type = findMediaType(format);
    this.#buffer = source.addSourceBuffer(this.#type);
    this.#handlers = handlers;
    this.#buffer.onupdateend = () => this.#runOperations();
    this.#buffer.onerror = () => handlers.handleError(`the browser refused ${this.#type}`);
    // A MediaSource takes no further buffer after its first append.
    if (this.#type !== RAW_MP3_TYPE) this.#operations.push(() => this.#buffer.appendBuffer(makeInitializationSegment(this.#format = format)));
  }

  get isIdle() {
    return !this.#buffer.updating && this.#operations.length === 0;
  }

  destroy() {
    this.#buffer.onupdateend = this.#buffer.onerror = null;
  }

  /** @param {Sample[]} samples */
  appendSamples(samples) {
    for (let start = 0, end = 1; start < samples.length; ++end) {
      if (samples[end]?.format === samples[start].format) continue;
      const run = samples.slice(start, start = end);
      this.#operations.push(() => this.#appendRun(run));
    }
    if (this.#operations.length > 0) this.#runOperations();
  }

  /** @param {number} endTime */
  removeSamples(endTime) {
    this.#operations.push(() => this.#buffer.remove(0, endTime));
    this.#runOperations();
  }

  #runOperations() {
    if (this.#buffer.updating) return;
    if (this.#operations.length === 0) return this.#handlers.handleIdle();
    try {
      this.#operations.shift()();
    } catch ({ message }) {
      this.#handlers.handleError(`${this.#type}: ${message}`);
    }
  }

  /** @param {Sample[]} samples Of one format. */
  #appendRun(samples) {
    const [{ format, time }] = samples;
    const type = findMediaType(format);
    const isRaw = type === RAW_MP3_TYPE;
    if (type !== this.#type) {
      this.#buffer.changeType(this.#type = type);
      if (!isRaw) Object.assign(this.#buffer, { mode: 'segments', timestampOffset: 0 });
    }
    if (isRaw) this.#buffer.timestampOffset = time;
    const parts = isRaw ? samples.map((sample) => sample.data) : makeFragment(samples);
    if (!isRaw && format !== this.#format) parts.unshift(makeInitializationSegment(format));
    this.#format = format;
    this.#buffer.appendBuffer(joinBytes(parts));
  }
}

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
  #operations = []; // Each starts an update of the buffer. They precede `#samples`.
  /** @type {Sample[]} */
  #samples = [];
  #appendTime = 0; // Of the first sample of the latest append.

  /**
   * `handleError` also gets the time of the samples that the browser has refused.
   * @param {MediaSource} source
   * @param {TrackFormat} format Of the first sample.
   * @param {{handleIdle(): void, handleError(message: string, time: number): void}} handlers
   */
  constructor(source, format, handlers) {
    this.#type = findMediaType(format);
    this.#buffer = source.addSourceBuffer(this.#type);
    this.#handlers = handlers;
    this.#buffer.onupdateend = () => (this.isIdle && this.#samples.length === 0 ? handlers.handleIdle() : this.#runOperations());
    this.#buffer.onerror = () => handlers.handleError(`the browser refused ${this.#type}`, this.#appendTime);
    // A MediaSource takes no further buffer after its first append.
    if (this.#type !== RAW_MP3_TYPE) this.#operations.push(() => this.#buffer.appendBuffer(makeInitializationSegment(this.#format = format)));
  }

  get isIdle() {
    return !this.#buffer.updating && this.#operations.length === 0;
  }

  // Whether samples wait. If it is idle too, the browser has no room for them, and the next call of appendSamples tries again.
  get hasPendingSamples() {
    return this.#samples.length > 0;
  }

  /**
   * @param {number} start
   * @param {number} end
   */
  hasMediaWithin(start, end) {
    const { buffered } = this.#buffer;
    return Array.from({ length: buffered.length }, (_, index) => buffered.start(index) < end && buffered.end(index) > start).includes(true);
  }

  destroy() {
    this.#buffer.onupdateend = this.#buffer.onerror = null;
  }

  /** @param {Sample[]} samples */
  appendSamples(samples) {
    this.#samples = this.#samples.concat(samples);
    this.#runOperations();
  }

  /** @param {number} endTime Infinity also discards the pending samples. */
  removeSamples(endTime) {
    if (endTime === Infinity) this.#samples = [];
    this.#operations.push(() => this.#buffer.remove(0, endTime));
    this.#runOperations();
  }

  #runOperations() {
    if (this.#buffer.updating) return;
    try {
      if (this.#operations.length > 0) this.#operations.shift()();
      else if (this.#samples.length > 0) this.#appendPendingSamples();
    } catch ({ message }) {
      this.#samples = [];
      this.#handlers.handleError(`${this.#type}: ${message}`, this.#appendTime);
    }
  }

  // A QuotaExceededError asks for a smaller append, or for one after played media has been removed.
  #appendPendingSamples() {
    const samples = this.#samples;
    const changeIndex = samples.findIndex(({ format }) => format !== samples[0].format);
    this.#appendTime = samples[0].time;
    for (let count = changeIndex < 0 ? samples.length : changeIndex; count > 0; count >>= 1) {
      try {
        this.#appendRun(samples.slice(0, count));
        this.#samples = samples.slice(count);
        return;
      } catch (error) {
        if (error.name !== 'QuotaExceededError') throw error;
      }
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
    this.#buffer.appendBuffer(joinBytes(parts));
    this.#format = format;
  }
}

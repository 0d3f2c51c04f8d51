// Chooses the playback rate that keeps an element at the live position. Times are in seconds.

import { computeMedian } from './presentation_clock.js';

// Some browsers update their position only at each frame.
const SAMPLE_COUNT = 9;
// Two fans are then within 100 ms of each other.
const MIN_TOLERANCE = 0.045;
// WebKit stalls at each change of the rate. If an error returns within this many samples, the tolerance doubles.
const RELAPSE_SAMPLE_COUNT = 25;
const MAX_TOLERANCE = 0.36;
const SETTLED_ERROR = 0.015;
const RATE_ADJUSTMENT = 0.08; // Browsers keep the pitch, so this is hard to notice.

export class RateController {
  /** @type {number[]} */
  #errors = [];
  #tolerance = MIN_TOLERANCE;
  #settledCount = Infinity; // Of the samples since the latest correction.
  #direction = 0;
  rate = 1;

  // Call while the element does not advance.
  resetErrors() {
    this.#errors = [];
  }

  // Call at a seek, and during a replay.
  resetRate() {
    this.resetErrors();
    this.#settledCount = Infinity;
    this.#direction = 0;
    this.rate = 1;
  }

  /**
   * @param {number} lateness How far the element is behind the live position.
   * @param {number} liveRate At which that advances.
   */
  recordError(lateness, liveRate) {
    if (this.#errors.push(lateness) < SAMPLE_COUNT) return;
    const error = computeMedian(this.#errors);
    this.#errors.shift();
    if (this.#direction !== 0) {
      if (this.#direction * lateness < SETTLED_ERROR && this.#direction * error < 2 * SETTLED_ERROR) this.#direction = this.#settledCount = 0;
    } else if (Math.abs(error) <= this.#tolerance) {
      ++this.#settledCount;
      if (Math.abs(error) < MIN_TOLERANCE / 2 && this.#settledCount > RELAPSE_SAMPLE_COUNT) this.#tolerance = MIN_TOLERANCE;
    } else if (this.#settledCount < RELAPSE_SAMPLE_COUNT && this.#tolerance < MAX_TOLERANCE) {
      this.#tolerance *= 2;
    } else {
      this.#direction = Math.sign(error);
    }
    this.rate = liveRate + this.#direction * RATE_ADJUSTMENT;
  }
}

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
// A player that has started further behind than the first catches up within the second.
const MAX_GENTLE_ERROR = 0.3;
const CATCH_UP_DURATION = 4;

export class RateController {
  /** @type {number[]} */
  #errors = [];
  #tolerance = MIN_TOLERANCE;
  #settledCount = Infinity; // Of the samples since the latest correction.
  #adjustment = 0;
  rate = 1;

  // Whether no correction is recent, or about to begin.
  get isSettled() {
    return this.#adjustment === 0 && this.#settledCount > RELAPSE_SAMPLE_COUNT && this.#errors.length >= SAMPLE_COUNT - 1 &&
      this.#errors.every((error) => Math.abs(error) <= this.#tolerance);
  }

  // Call while the element does not advance.
  resetErrors() {
    this.#errors = [];
  }

  // Call at a seek, and during a replay.
  resetRate() {
    this.resetErrors();
    this.#settledCount = Infinity;
    this.#adjustment = 0;
    this.rate = 1;
  }

  /**
   * @param {number} lateness How far the element is behind the live position.
   * @param {number} liveRate At which that advances.
   * @param {boolean} isJoining
   */
  recordError(lateness, liveRate, isJoining) {
    if (this.#errors.push(lateness) < SAMPLE_COUNT) return;
    const error = computeMedian(this.#errors);
    this.#errors.shift();
    const direction = Math.sign(this.#adjustment);
    if (direction !== 0) {
      // The live position can move away faster than the correction follows.
      if (isJoining && error > MAX_GENTLE_ERROR) this.#adjustment = Math.max(this.#adjustment, error / CATCH_UP_DURATION);
      if (lateness < MAX_GENTLE_ERROR / 2) this.#adjustment = direction * RATE_ADJUSTMENT;
      if (direction * lateness < SETTLED_ERROR && direction * error < 2 * SETTLED_ERROR) this.#adjustment = this.#settledCount = 0;
    } else if (Math.abs(error) <= this.#tolerance) {
      ++this.#settledCount;
      if (Math.abs(error) < MIN_TOLERANCE / 2 && this.#settledCount > RELAPSE_SAMPLE_COUNT) this.#tolerance = MIN_TOLERANCE;
    } else if (this.#settledCount < RELAPSE_SAMPLE_COUNT && this.#tolerance < MAX_TOLERANCE) {
      this.#tolerance *= 2;
    } else {
      this.#adjustment = isJoining && error > MAX_GENTLE_ERROR ? error / CATCH_UP_DURATION : Math.sign(error) * RATE_ADJUSTMENT;
    }
    this.rate = liveRate + this.#adjustment;
  }
}

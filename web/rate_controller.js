// Chooses the playback rate that keeps an element at the live position. Times are in seconds.

import { computeMedian } from './presentation_clock.js';

// Some browsers update their position only at each frame.
const SAMPLE_COUNT = 9;
// Two fans are then within 100 ms of each other.
const MAX_ERROR = 0.045;
const SETTLED_ERROR = 0.015;
const LARGE_ERROR = 0.15;
const RATE_ADJUSTMENT = 0.08; // Browsers keep the pitch, so this is hard to notice.

export class RateController {
  /** @type {number[]} */
  #errors = [];
  rate = 1;

  // Call while the element does not advance.
  resetErrors() {
    this.#errors = [];
    this.rate = 1;
  }

  /** @param {number} lateness How far the element is behind the live position. */
  recordError(lateness) {
    if (this.#errors.push(lateness) < SAMPLE_COUNT) return;
    const error = computeMedian(this.#errors);
    this.#errors.shift();
    const direction = Math.sign(this.rate - 1);
    if (Math.abs(error) > MAX_ERROR) this.rate = 1 + Math.sign(error) * RATE_ADJUSTMENT / (Math.abs(error) > LARGE_ERROR ? 1 : 2);
    else if (direction * error < SETTLED_ERROR) this.rate = 1;
  }
}

// Tells the date by a web server's Date header. A device's clock can be wrong by more than the lifetime of a token.

import { makeTimeoutSignal } from './timeout_signal.js';

const RESPONSE_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 30_000;
// After a step of the device's clock, or a suspension, it asks again.
const MAX_STEP_MS = 5000;
// Some caches repeat the Date of the stored response, and others replace it.
const MAX_AGE_S = 5;

export class ServerClock {
  #url;
  #offsetMs = 0; // From the device's clock.
  #deviceOriginMs = NaN; // Date.now less performance.now, at the latest answer.
  #requestTime = -Infinity; // The earliest for the next.
  #hasTried = false;
  #latestRequest = Promise.resolve();

  /** @param {URL} url Of any file on the page's origin. */
  constructor(url) {
    this.#url = url;
  }

  /**
   * Returns the Unix time in milliseconds, or NaN until the first request has ended. Call it several times a second.
   * @param {number | null} streamTimeMs The stream's estimate. It stands in for a server that does not tell the date.
   */
  readTimeMs(streamTimeMs) {
    if (!(Math.abs(Date.now() - performance.now() - this.#deviceOriginMs) < MAX_STEP_MS)) {
      if (performance.now() >= this.#requestTime) this.#latestRequest = this.#requestDate();
      if (streamTimeMs !== null) this.#offsetMs = streamTimeMs - Date.now();
    }
    return this.#hasTried ? Date.now() + this.#offsetMs : NaN;
  }

  /**
   * Like readTimeMs, but it waits for a pending request, and so never resolves to NaN.
   * @param {number | null} streamTimeMs
   */
  async fetchTimeMs(streamTimeMs) {
    this.readTimeMs(streamTimeMs);
    await this.#latestRequest;
    return Date.now() + this.#offsetMs;
  }

  async #requestDate() {
    this.#requestTime = performance.now() + RETRY_DELAY_MS;
    try {
      const { headers } = await fetch(this.#url, { method: 'HEAD', cache: 'no-store', signal: makeTimeoutSignal(RESPONSE_TIMEOUT_MS) });
      const timeMs = Date.parse(headers.get('Date'));
      if (timeMs > 0 && Number(headers.get('Age')) <= MAX_AGE_S) {
        this.#offsetMs = timeMs - Date.now();
        this.#deviceOriginMs = Date.now() - performance.now();
        this.#requestTime = -Infinity;
      } else {
        this.#requestTime = Infinity;
      }
    } catch (error) {
      console.debug(error);
    }
    this.#hasTried = true;
  }
}

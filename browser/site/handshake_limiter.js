// Decides when a session may be opened. Chromium remembers a failed handshake for up to 5 minutes, and each one doubles
// the delay of all later ones: 7 cause 0.6 s, and 14 a minute. See journal/browser-viewer.md.

import { makeTimeoutSignal } from './timeout_signal.js';

const FAILURE_MEMORY_MS = 300_000;
// All of them fail if the home link does.
const MAX_PENDING_COUNT = 6;
// When the home link has returned. At 10% loss, every second handshake waits for a retransmission.
const RETURN_PENDING_COUNT = 3;
const MIN_SENDER_COUNT = 4;
const MIN_SPARE_COUNT = 2;
// While the viewer has enough sessions. It doubles with each remembered failure, which keeps them at about 5.
const OPTIONAL_RETRY_DELAY_MS = 2000;
// Lets a seeder that has ended a session finish its restart.
const RECONNECT_DELAY_MS = 5000;
// While it has too few, handshakes are as far apart as the outage is old. The maximum keeps the failures at about 10.
const MIN_URGENT_RETRY_DELAY_MS = 700;
const MAX_URGENT_RETRY_DELAY_MS = 25_000;
const CONNECT_TIMEOUT_MS = 10_000;
const LINK_CHECK_INTERVAL_MS = 250;
const MAX_LINK_CHECK_INTERVAL_MS = 1000;
const LINK_CHECK_TIMEOUT_MS = 3000;
const MAX_LINK_ANSWER_AGE_MS = 2000;
// Above the longest round trip, so any seeder that is reachable has answered by then.
const MAX_SILENCE_MS = 400;

export class HandshakeLimiter {
  #isThrottled;
  #pendingCount = 0;
  /** @type {{address: string, time: number}[]} */
  #failures = []; // Oldest first.
  /** @type {number | null} */
  #outageTime = null; // Of the first failure since the last success.
  #startTime = -Infinity; // Of the latest handshake.
  #answerTime = -Infinity; // Of the latest datagram from any seeder.
  #endTimes = new Map(); // By address, of the last session or failed handshake.
  #failedAddresses = new Set(); // Whose last handshake failed.
  #linkCheckTime = -Infinity;
  #linkAnswer = { checkTime: -Infinity, time: -Infinity };
  #hasLinkFailed = false; // A link check has, since the last result of a handshake.
  #lastEndTime = -Infinity;

  /**
   * `isThrottled` tells whether the browser delays handshakes after failed ones.
   * @param {boolean} isThrottled
   */
  constructor(isThrottled) {
    this.#isThrottled = isThrottled;
  }

  // Includes the longest time for which the browser may delay the start. A shorter one would cancel every handshake.
  get connectTimeoutMs() {
    const delayMs = Math.min(7.5 * 2 ** (this.#failures.length + this.#pendingCount), 90_000);
    return CONNECT_TIMEOUT_MS + (this.#isThrottled ? delayMs : 0);
  }

  /**
   * `sessionCount` is the number of sessions whose seeders answer.
   * @param {number} now
   * @param {string} address
   * @param {number} sessionCount
   */
  canStartHandshake(now, address, sessionCount) {
    this.#failures = this.#failures.filter(({ time }) => now - time < FAILURE_MEMORY_MS);
    // A session that has been silent since another one ended may be about to end for the same reason.
    const hasContact = sessionCount > 0 && this.#answerTime > this.#lastEndTime;
    if (!this.#isHandshakeDue(now, address, sessionCount, hasContact)) return false;
    if (!this.#isThrottled) return true;
    // The web server may be down too, so its silence only delays a handshake.
    if (!hasContact && now - this.#lastEndTime < MAX_URGENT_RETRY_DELAY_MS) return this.#checkHomeLink(now);
    // Sessions fall silent long before they end. Until the link is known to work, only one handshake is at risk.
    const isSilent = this.#answerTime > -Infinity && now - this.#answerTime > MAX_SILENCE_MS;
    if (!isSilent || this.#checkHomeLink(now)) return true;
    return this.#pendingCount === 0 && (!this.#hasLinkFailed || now - this.#startTime >= MAX_URGENT_RETRY_DELAY_MS);
  }

  /**
   * Returns whether the page's web server has just answered. Unlike a handshake, asking it can fail at no cost.
   * @param {number} now
   */
  #checkHomeLink(now) {
    if (this.#hasLinkAnswer(now)) return true;
    const silenceMs = now - Math.max(this.#lastEndTime, this.#answerTime);
    const intervalMs = Math.min(LINK_CHECK_INTERVAL_MS + silenceMs / 50, MAX_LINK_CHECK_INTERVAL_MS);
    if (now - this.#linkCheckTime < intervalMs) return false;
    this.#linkCheckTime = now;
    fetch(location.href, { method: 'HEAD', cache: 'no-store', signal: makeTimeoutSignal(LINK_CHECK_TIMEOUT_MS) })
      .then(() => (this.#linkAnswer = { checkTime: now, time: performance.now() }), () => this.#recordLinkFailure(now));
    return false;
  }

  /** @param {number} now */
  #hasLinkAnswer(now) {
    return this.#linkAnswer.checkTime >= this.#lastEndTime && now - this.#linkAnswer.time < MAX_LINK_ANSWER_AGE_MS;
  }

  /** @param {number} checkTime */
  #recordLinkFailure(checkTime) {
    if (checkTime < this.#linkAnswer.time) return; // The link has returned since.
    this.#outageTime = null;
    this.#hasLinkFailed = true;
  }

  /**
   * @param {number} now
   * @param {string} address
   * @param {number} sessionCount
   * @param {boolean} hasContact
   */
  #isHandshakeDue(now, address, sessionCount, hasContact) {
    const endAgeMs = now - (this.#endTimes.get(address) ?? -Infinity);
    if (this.#pendingCount >= MAX_PENDING_COUNT) {
      return !this.#isThrottled && !hasContact && now - this.#startTime >= LINK_CHECK_INTERVAL_MS;
    }
    if (sessionCount >= MIN_SENDER_COUNT + (this.#endTimes.has(address) ? 0 : MIN_SPARE_COUNT)) {
      const failureAgeMs = now - (this.#failures.slice(-1)[0]?.time ?? -Infinity);
      return failureAgeMs >= OPTIONAL_RETRY_DELAY_MS * 2 ** this.#failures.length && endAgeMs >= RECONNECT_DELAY_MS;
    }
    const hasFailed = this.#failedAddresses.has(address);
    if (!this.#isThrottled) return !hasFailed || endAgeMs >= MIN_URGENT_RETRY_DELAY_MS;
    if (this.#hasLinkFailed && this.#hasLinkAnswer(now) && this.#pendingCount < RETURN_PENDING_COUNT) return true;
    // Without contact, one handshake shows whether the seeders of ended sessions are back.
    if (this.#outageTime === null) return hasContact || this.#pendingCount === 0 || !this.#endTimes.has(address);
    if (hasContact && !hasFailed) return true;
    if (this.#pendingCount > 0) return false;
    if (!this.#endTimes.has(address)) return true;
    const delayMs = Math.max(MIN_URGENT_RETRY_DELAY_MS, Math.min(this.#startTime - this.#outageTime, MAX_URGENT_RETRY_DELAY_MS));
    // The seeders that have failed least often are due first.
    const ownFailureCount = this.#failures.filter((failure) => failure.address === address).length;
    return now - this.#startTime >= delayMs + MIN_URGENT_RETRY_DELAY_MS * ownFailureCount;
  }

  /** @param {number} now */
  recordStart(now) {
    ++this.#pendingCount;
    this.#startTime = now;
  }

  /**
   * @param {number} now
   * @param {string} address
   * @param {boolean} isSuccess
   */
  recordResult(now, address, isSuccess) {
    --this.#pendingCount;
    this.#hasLinkFailed = false;
    if (isSuccess) {
      this.#outageTime = null;
      this.#answerTime = now;
      this.#failedAddresses.delete(address);
    } else {
      this.#outageTime ??= now;
      this.#failedAddresses.add(address);
      this.#failures.push({ address, time: now });
    }
  }

  /** @param {number} now */
  recordAnswer(now) {
    this.#answerTime = now;
  }

  /**
   * @param {number} now
   * @param {string} address
   */
  recordEnd(now, address) {
    this.#endTimes.set(address, now);
    this.#lastEndTime = now;
  }
}

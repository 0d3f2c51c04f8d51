// Decides when a session may be opened. Chromium remembers a failed handshake for up to 5 minutes, and each one doubles
// the delay of all later ones: 7 cause 0.6 s, and 14 a minute. See journal/browser-viewer.md.

const FAILURE_MEMORY_MS = 300_000;
// All of them fail if the home link does.
const MAX_PENDING_COUNT = 6;
const MIN_SENDER_COUNT = 4;
const MIN_SPARE_COUNT = 2;
// While the viewer has enough sessions. It doubles with each remembered failure, which keeps them at about 5.
const OPTIONAL_RETRY_DELAY_MS = 2000;
// Lets a seeder that has ended a session finish its restart.
const RECONNECT_DELAY_MS = 5000;
// While it has too few. It doubles with each consecutive failure, and the maximum keeps them at about 10.
const URGENT_RETRY_DELAY_MS = 500;
const MAX_URGENT_RETRY_DELAY_MS = 25_000;
const LINK_CHECK_INTERVAL_MS = 1000;

export class HandshakeLimiter {
  #pendingCount = 0;
  #failures = []; // Each has an `address` and a `time`. Oldest first.
  #consecutiveFailureCount = 0;
  #endTimes = new Map(); // By address, of the last session or failed handshake.
  #failedAddresses = new Set(); // Whose last handshake failed.
  #linkCheckTime = -Infinity;
  #linkAnswerTime = -Infinity;
  #lastEndTime = -Infinity;

  // `sessionCount` is the number of sessions whose seeders answer.
  canStartHandshake(now, address, sessionCount) {
    if (!this.#isHandshakeDue(now, address, sessionCount)) return false;
    // The web server may be down too, so its silence only delays a handshake.
    return sessionCount > 0 || now - this.#lastEndTime >= MAX_URGENT_RETRY_DELAY_MS || this.#checkHomeLink(now);
  }

  // Returns whether the page's web server has just answered. Unlike a handshake, asking it can fail at no cost.
  #checkHomeLink(now) {
    if (now - this.#linkAnswerTime < 2 * LINK_CHECK_INTERVAL_MS) return true;
    if (now - this.#linkCheckTime < LINK_CHECK_INTERVAL_MS) return false;
    this.#linkCheckTime = now;
    fetch(import.meta.url, { method: 'HEAD', cache: 'no-store', signal: AbortSignal.timeout(3 * LINK_CHECK_INTERVAL_MS) })
      .then(() => (this.#linkAnswerTime = performance.now()), () => (this.#consecutiveFailureCount = 0));
    return false;
  }

  #isHandshakeDue(now, address, sessionCount) {
    if (this.#pendingCount >= MAX_PENDING_COUNT) return false;
    this.#failures = this.#failures.filter(({ time }) => now - time < FAILURE_MEMORY_MS);
    const failureAgeMs = now - (this.#failures.at(-1)?.time ?? -Infinity);
    if (sessionCount >= MIN_SENDER_COUNT + (this.#endTimes.has(address) ? 0 : MIN_SPARE_COUNT)) {
      return failureAgeMs >= OPTIONAL_RETRY_DELAY_MS * 2 ** this.#failures.length &&
        now - (this.#endTimes.get(address) ?? -Infinity) >= RECONNECT_DELAY_MS;
    }
    if (this.#consecutiveFailureCount === 0 || (sessionCount > 0 && !this.#failedAddresses.has(address))) return true;
    const delayMs = Math.min(URGENT_RETRY_DELAY_MS * 2 ** this.#consecutiveFailureCount, MAX_URGENT_RETRY_DELAY_MS);
    // The seeders that have failed least often are due first.
    const ownFailureCount = this.#failures.filter((failure) => failure.address === address).length;
    return this.#pendingCount === 0 && failureAgeMs >= delayMs + URGENT_RETRY_DELAY_MS * ownFailureCount;
  }

  recordStart() {
    ++this.#pendingCount;
  }

  recordResult(now, address, isSuccess) {
    --this.#pendingCount;
    if (isSuccess) {
      this.#consecutiveFailureCount = 0;
      this.#failedAddresses.delete(address);
    } else {
      // Handshakes that overlap count once.
      if (this.#pendingCount === 0 || this.#consecutiveFailureCount === 0) ++this.#consecutiveFailureCount;
      this.#failedAddresses.add(address);
      this.#failures.push({ address, time: now });
    }
  }

  recordEnd(now, address) {
    this.#endTimes.set(address, now);
    this.#lastEndTime = now;
  }
}

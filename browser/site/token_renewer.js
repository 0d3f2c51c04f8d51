// Asks the embedding page for a new token before the present one expires. It reads no clock itself.

// Tickets that were sold together expire together, so their renewals are spread over this range before the expiry.
const MIN_LEAD_MS = 60_000;
const MAX_LEAD_MS = 300_000;
const MIN_RETRY_DELAY_MS = 2000;
const MAX_RETRY_DELAY_MS = 60_000;

export class TokenRenewer {
  #fetchToken;
  #handlers;
  #expiryTimeMs = 0;
  #maxLeadMs = 0;
  #startTime = 0; // Since when it knows `#expiryTimeMs`.
  #retryTime = -Infinity;
  #retryDelayMs = MIN_RETRY_DELAY_MS;

  /**
   * @param {() => Promise<string>} fetchToken
   * @param {{handleToken(token: string): void, handleError(message: string): void}} handlers
   */
  constructor(fetchToken, handlers) {
    this.#fetchToken = fetchToken;
    this.#handlers = handlers;
  }

  /**
   * Call several times a second.
   * @param {number} now By performance.now.
   * @param {{unixTimeMs: number, expiryTimeMs?: number, hasExpired: boolean}} token No `expiryTimeMs` means none or unknown.
   */
  async checkToken(now, { unixTimeMs, expiryTimeMs, hasExpired }) {
    if (expiryTimeMs && expiryTimeMs !== this.#expiryTimeMs) {
      this.#expiryTimeMs = expiryTimeMs;
      this.#maxLeadMs = MIN_LEAD_MS + Math.random() * (MAX_LEAD_MS - MIN_LEAD_MS);
      this.#startTime = now;
    }
    // Nothing that depends on `unixTimeMs` is stored, since a later call may correct it.
    const remainingMs = expiryTimeMs ? expiryTimeMs - unixTimeMs : Infinity;
    const isDue = hasExpired || remainingMs <= Math.min(this.#maxLeadMs, now - this.#startTime);
    if (!isDue) this.#retryDelayMs = MIN_RETRY_DELAY_MS;
    if (!isDue || now < this.#retryTime) return;
    const maxDelayMs = remainingMs > 0 && !hasExpired ? Math.max(MIN_RETRY_DELAY_MS, remainingMs / 4) : Infinity;
    this.#retryTime = now + Math.min(this.#retryDelayMs, maxDelayMs) * (1 + Math.random());
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
    try {
      const token = await this.#fetchToken();
      if (typeof token !== 'string') throw new Error(`the result of fetchToken has the type ${typeof token}; expected string`);
      this.#handlers.handleToken(token);
    } catch (error) {
      this.#handlers.handleError(`${error?.message ?? error}`);
    }
  }
}

// Holds the token in use, and the next one until a seeder or the CDN has accepted that. It needs no running viewer.

import { ServerClock } from './server_clock.js';
import { TokenRenewer } from './token_renewer.js';
import { ViewerCore } from './viewer_core.js';

/**
 * Returns nothing if `token` is damaged, or does not cover `stream`.
 * @param {WebAssembly.Module} module
 * @param {string} token
 * @param {string} [stream]
 */
export function findTokenClaims(module, token, stream) {
  try {
    return ViewerCore.readTokenClaims(module, token, stream);
  } catch {
    return undefined;
  }
}

export class TokenKeeper {
  token;
  hasExpired = false; // By a seeder's word.
  /** @type {TokenClaims | null | undefined} */
  #claims; // Null if `token` is damaged.
  /** @type {{token: string, claims: TokenClaims} | null} */
  #next = null;
  #renewer;
  /** @type {number | null} */
  #streamTimeMs = null;
  #serverClock = new ServerClock(new URL('./viewer.wasm', import.meta.url));

  /**
   * @param {string} token
   * @param {(() => Promise<string>) | undefined} fetchToken
   * @param {{handleToken(token: string): void, handleError(message: string): void}} handlers For the results of `fetchToken`.
   */
  constructor(token, fetchToken, handlers) {
    this.token = token;
    this.#renewer = fetchToken && new TokenRenewer(fetchToken, handlers);
  }

  get nextToken() {
    return this.#next?.token;
  }

  // Call during a renewal.
  get gainsDefaultStream() {
    return this.#next.claims.covers_default_stream && this.#claims?.covers_default_stream === false;
  }

  // A CDN that checks no links accepts an expired token too.
  async hasNextTokenExpired() {
    const expiryTimeMs = 1000 * this.#next?.claims.expiry_s;
    return expiryTimeMs > 0 && expiryTimeMs <= await this.#serverClock.fetchTimeMs(this.#streamTimeMs);
  }

  /**
   * Throws if `token` cannot become the next.
   * @param {WebAssembly.Module} module
   * @param {string} token
   * @param {{stream?: string, allowsOtherKeys: boolean}} options
   */
  beginRenewal(module, token, { stream, allowsOtherKeys }) {
    const claims = ViewerCore.readTokenClaims(module, token, stream);
    const { key_fingerprint: fingerprint } = this.#readClaims(module) ?? claims;
    if (claims.key_fingerprint !== fingerprint && !allowsOtherKeys) throw new Error('the new token was issued with other keys than the present one');
    this.#next = { token, claims };
  }

  /** @param {boolean} isAccepted */
  finishRenewal(isAccepted) {
    if (isAccepted) [this.token, this.#claims, this.hasExpired] = [this.#next.token, this.#next.claims, false];
    this.#next = null;
  }

  /**
   * Calls `fetchToken` when that is due. Call it several times a second.
   * @param {WebAssembly.Module | null} module Once it has loaded.
   * @param {number | null} streamTimeMs The Unix time by the stream.
   * @param {boolean} hasExpiredAtCdn
   */
  checkExpiry(module, streamTimeMs, hasExpiredAtCdn) {
    this.#streamTimeMs = streamTimeMs;
    this.#renewer?.checkToken(performance.now(), {
      unixTimeMs: this.#serverClock.readTimeMs(streamTimeMs),
      expiryTimeMs: module && 1000 * this.#readClaims(module)?.expiry_s,
      hasExpired: this.hasExpired || hasExpiredAtCdn,
    });
  }

  /** @param {WebAssembly.Module} module */
  #readClaims(module) {
    if (this.#claims === undefined) this.#claims = findTokenClaims(module, this.token) ?? null;
    return this.#claims;
  }
}

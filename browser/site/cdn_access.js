// Shows a CDN that the fan has a valid token, without giving it the token. See docs/cdn.md.

import { ViewerCore } from './viewer_core.js';

// A credential is replaced after half of it.
const LIFETIME_S = 600;
// A browser's own HLS player keeps one address.
export const FIXED_ADDRESS_LIFETIME_S = 6 * 3600;

/**
 * Makes playlists and addresses comparable across a change of the credential.
 * @param {string} text
 */
export function removeCredentials(text) {
  return text.replace(/\?credential=\w+/g, '');
}

export class CdnAccess {
  #playlistUrl;
  #token;
  #loadModule;
  /** @type {WebAssembly.Module | null} */
  #module = null; // Until a CDN asks for credentials it gets none, since it might cache each fan's addresses apart.
  #clockOffsetS = 0;
  #credential = { text: '', stream: '', expiryTimeS: 0, lifetimeS: 0 };

  /**
   * @param {string} playlistUrl
   * @param {string} token
   * @param {() => Promise<WebAssembly.Module>} loadModule
   */
  constructor(playlistUrl, token, loadModule) {
    this.#playlistUrl = playlistUrl;
    this.#token = token;
    this.#loadModule = loadModule;
  }

  /** @param {string} token */
  setToken(token) {
    this.#token = token;
    this.#credential.expiryTimeS = 0;
  }

  /**
   * `denial` is the CDN's reason to refuse the token, as a state of describeStreamState.
   * @returns {Promise<{response: Response, denial?: string}>}
   * @param {string} playlistUrl Of any stream at this CDN.
   * @param {RequestInit} options
   */
  async fetchPlaylist(playlistUrl, options) {
    for (let isRepetition = false; ; isRepetition = true) {
      const hasCredential = this.#module !== null;
      const url = this.authorizeUrl(playlistUrl);
      const response = await fetch(url, options);
      const challenge = /^Braidcast error=(\w+), time=(\d+)/.exec(response.headers.get('WWW-Authenticate') ?? '');
      if (response.status !== 401 || !challenge) return { response };
      const [, error, timeS] = challenge;
      if (hasCredential && !this.#credential.text) return { response, denial: 'damaged_token' };
      if (hasCredential && error !== 'expired_credential') return { response, denial: error };
      if (isRepetition) return { response };
      this.#clockOffsetS = Number(timeS) - Date.now() / 1000;
      this.#credential.expiryTimeS = 0;
      this.#module ??= await this.#loadModule();
    }
  }

  /**
   * @param {string} url
   * @param {number} lifetimeS
   */
  authorizeUrl(url, lifetimeS = LIFETIME_S) {
    if (!this.#module) return url;
    const result = new URL(url, location.href);
    const root = new URL('.', new URL(this.#playlistUrl, location.href));
    if (result.origin !== root.origin) return url;
    const stream = result.pathname.slice(root.pathname.length).replace(/(^|\/)(hls\/\d+\.ts|[^/]*)$/, '');
    const timeS = Math.round(Date.now() / 1000 + this.#clockOffsetS);
    const isCurrent = lifetimeS === this.#credential.lifetimeS && this.#credential.expiryTimeS - timeS >= lifetimeS / 2;
    if (!isCurrent || stream !== this.#credential.stream) {
      const expiryTimeS = isCurrent ? this.#credential.expiryTimeS : timeS + lifetimeS;
      this.#credential = { text: this.#deriveCredential(stream, expiryTimeS), stream, expiryTimeS, lifetimeS };
    }
    result.searchParams.set('credential', this.#credential.text);
    return result.href;
  }

  /**
   * Returns an empty string for a damaged token.
   * @param {string} stream The one whose secret it proves, for an origin that lacks the secrets of the token's scopes.
   * @param {number} expiryTimeS
   */
  #deriveCredential(stream, expiryTimeS) {
    let text = '';
    const core = new ViewerCore(this.#module, { handleEvent: ({ message }) => (text = message) });
    try {
      core.deriveCdnCredential(this.#token, stream, expiryTimeS);
    } catch (error) {
      console.debug(error);
    }
    return text;
  }
}

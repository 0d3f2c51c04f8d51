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
  #rootStream = ''; // The stream in the root directory, once an origin has named it.
  #hasScopeProofs = true; // An origin of 0.4.0 refuses them, and a later one requires them.
  /** @type {{text: string, stream: string | null, expiryTimeS: number, lifetimeS: number}} */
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
    const refusedStreams = new Set();
    for (let hasClockOffset = false; ;) {
      const hasCredential = this.#module !== null;
      const url = this.authorizeUrl(playlistUrl);
      const provenStream = this.#getProvenStream(playlistUrl);
      const response = await fetch(url, options);
      const challenge = /^Braidcast error=(\w+), time=(\d+)(?:, stream="(.*?)")?/.exec(response.headers.get('WWW-Authenticate') ?? '');
      if (response.status !== 401 || !challenge) return { response };
      const [, error, timeS, requiredStream] = challenge;
      if (hasCredential && !this.#credential.text) return { response, denial: 'damaged_token' };
      if (hasCredential && error === 'invalid_credential') {
        refusedStreams.add(provenStream);
        if (requiredStream !== undefined && this.#getDirectory(playlistUrl) === '') this.#rootStream = requiredStream;
        this.#hasScopeProofs = requiredStream !== undefined || provenStream === null;
        if (!refusedStreams.has(this.#getProvenStream(playlistUrl))) continue;
      }
      if (hasCredential && error !== 'expired_credential') return { response, denial: error };
      if (hasClockOffset) return { response };
      hasClockOffset = true;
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
    if (result.origin !== new URL(this.#playlistUrl, location.href).origin) return url;
    const stream = this.#getProvenStream(url);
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
   * Returns the directory of a playlist or a media segment, relative to the root and without a final slash.
   * @param {string} url
   */
  #getDirectory(url) {
    const root = new URL('.', new URL(this.#playlistUrl, location.href));
    return new URL(url, location.href).pathname.slice(root.pathname.length).replace(/(^|\/)(hls\/\d+\.ts|[^/]*)$/, '');
  }

  /**
   * Returns the stream whose secret the credential for `url` proves, for an origin that lacks the secrets of the token's scopes.
   * @param {string} url
   */
  #getProvenStream(url) {
    return this.#hasScopeProofs ? this.#getDirectory(url) || this.#rootStream : null;
  }

  /**
   * Returns an empty string for a damaged token.
   * @param {string | null} stream With null, the credential has no scope proofs.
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

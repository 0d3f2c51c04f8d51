// Plays the broadcaster's HLS address while the viewer cannot play. It reloads the playlist, which also tells why no picture comes.

import { CdnAccess, FIXED_ADDRESS_LIFETIME_S, removeCredentials } from './cdn_access.js';
import { listSupportedCodecs } from './codecs.js';
import { HlsLoader } from './hls_loader.js';
import { parsePlaylist } from './hls_playlist.js';
import { NativeHlsPlayer } from './native_hls_player.js';
import { describePlayback, describeStreamState, isAccessDenial } from './playback_state.js';
import { makeTimeoutSignal } from './timeout_signal.js';
import { findTokenClaims } from './token_keeper.js';

/** @typedef {{state: string, playlist?: Playlist}} PlaylistState */

// Half of an origin's target duration (RFC 8216, Section 6.3.4).
const RELOAD_INTERVAL_MS = 1000;
const PLAYLIST_TIMEOUT_MS = 5000;
// Three target durations. A CDN serves its last playlist for as long as no origin has a newer one.
const MAX_PLAYLIST_AGE_MS = 6000;
// A playlist that differs from an older one than this may have stopped long ago. A hidden tab's timers can be that late.
const MAX_RELOAD_INTERVAL_MS = 8000;

/**
 * A CDN origin serves a named stream in a directory of that name.
 * @param {string} defaultUrl
 * @param {string} stream
 */
function getPlaylistUrl(defaultUrl, stream) {
  const url = new URL(defaultUrl, location.href);
  if (stream) url.pathname = url.pathname.replace(/[^/]*$/, (fileName) => `${stream}/${fileName}`);
  return url.href;
}

/**
 * @param {CdnAccess} access
 * @param {string} url
 */
function fetchPlaylist(access, url) {
  return access.fetchPlaylist(url, { cache: 'no-store', signal: makeTimeoutSignal(PLAYLIST_TIMEOUT_MS) });
}

export class HlsFallback {
  #video;
  #defaultUrl;
  #stream;
  #token;
  /** @type {string | undefined} */
  #nextToken;
  #handlers;
  #access;
  #livePlayer;
  #loadModule;
  /** @type {HlsLoader | null} */
  #loader = null;
  /** @type {NativeHlsPlayer | null} */
  #nativePlayer = null; // It replaces the other two.
  #unsupportedCause = '';
  #isDestroyed = false;
  #latest = { text: '', changeTime: 0, hasAdvanced: false };
  #reloadTime = -Infinity;
  #state = 'connecting'; // A state of describeStreamState, or 'playing'.
  isSuspended = false; // It keeps reloading the playlist, and starts no downloads.

  /**
   * @param {HTMLVideoElement} video
   * @param {import('./live_player.js').LivePlayer} livePlayer
   * @param {{defaultUrl: string, stream?: string, token: string, loadModule: () => Promise<WebAssembly.Module>}} options
   * @param {{handleStreams(liveNames: string[]): void, handleRenewal(token: string, error: string): void, releaseElement(): void}} handlers
   * The first is called if `options.stream` is undefined and the token lacks the default stream. The last must end `livePlayer`.
   */
  constructor(video, livePlayer, { defaultUrl, stream, token, loadModule }, handlers) {
    this.#video = video;
    this.#defaultUrl = defaultUrl;
    this.#stream = stream;
    this.#token = token;
    this.#handlers = handlers;
    this.#access = new CdnAccess(defaultUrl, token, loadModule);
    this.#livePlayer = livePlayer;
    this.#loadModule = loadModule;
    this.#followPlaylist();
  }

  destroy() {
    this.#isDestroyed = true;
    this.#loader?.destroy();
    this.#nativePlayer?.destroy();
  }

  /** @param {string} token */
  setToken(token) {
    this.#access.setToken(this.#token = token);
  }

  /** @param {string | undefined} token `handleRenewal` gets the CDN's verdict on it, unless another call comes first. */
  verifyToken(token) {
    this.#nextToken = token;
  }

  get hasTokenExpired() {
    return this.#state === 'expired_token';
  }

  get motionState() {
    if (this.#player.isPlaying) return this.#state === 'ended' ? 'ending' : 'playing';
    return this.#player.isPaused ? 'paused' : 'stalled';
  }

  /**
   * @param {(state: string) => string} refineState
   * @returns {PlaybackDescription}
   */
  describePlayback(refineState) {
    if (this.#unsupportedCause) return { label: 'Unsupported', message: this.#unsupportedCause };
    const description = describePlayback({ state: refineState(this.#state) }, this.#player);
    const hasStream = this.#state === 'playing' || (this.#player.isPlaying && !this.#player.isReplaying);
    return { ...description, notice: hasStream ? `${description.notice} Playing over HLS, with a longer delay.`.trim() : '' };
  }

  get #player() {
    return this.#nativePlayer ?? this.#livePlayer;
  }

  async #followPlaylist() {
    if (listSupportedCodecs().length === 0) this.#selectNativePlayer('This browser cannot play the stream. Update it, or use another device.');
    for (; !this.#isDestroyed; await new Promise((resolve) => setTimeout(resolve, RELOAD_INTERVAL_MS))) {
      if (this.#nextToken !== undefined) await this.#askAboutToken(this.#nextToken).catch(console.debug); // It asks again.
      if (this.#isDestroyed) return;
      const { state, playlist } = await this.#reloadPlaylist().catch(() => /** @type {PlaylistState} */ ({ state: 'no_seeder' }));
      if (playlist?.unsupportedTag) this.#selectNativePlayer(`This browser cannot play an HLS playlist with ${playlist.unsupportedTag}.`);
      if (playlist && !this.#nativePlayer && !this.#unsupportedCause) this.#loader ??= await this.#createLoader();
      if (this.#isDestroyed) return;
      this.#state = state;
      // A browser's own player needs no CORS, unlike fetch. A playlist of variants never changes.
      const mayPlay = this.#stream !== undefined && (state === 'playing' || state === 'no_seeder' || playlist?.unsupportedTag);
      if (mayPlay) this.#nativePlayer?.ensurePlayback();
      if (playlist && !this.#nativePlayer && !this.isSuspended) this.#loader?.followPlaylist(playlist, state === 'playing');
    }
  }

  async #createLoader() {
    try {
      return new HlsLoader(this.#livePlayer, await this.#loadModule(), listSupportedCodecs(), (url) => this.#access.authorizeUrl(url));
    } catch (error) {
      if (error instanceof WebAssembly.CompileError) this.#selectNativePlayer(`This browser cannot run the player: ${error.message}.`);
      return null;
    }
  }

  /** @param {string} cause To show if the browser has no such player. */
  #selectNativePlayer(cause) {
    if (this.#isDestroyed || this.#nativePlayer) return;
    if (!this.#video.canPlayType('application/vnd.apple.mpegurl')) {
      this.#unsupportedCause = cause;
      return;
    }
    this.#handlers.releaseElement();
    this.#nativePlayer = new NativeHlsPlayer(this.#video, () => (
      this.#access.authorizeUrl(getPlaylistUrl(this.#defaultUrl, this.#stream), FIXED_ADDRESS_LIFETIME_S)));
  }

  /**
   * Resolves to the stream's name, or else to those with which the streams of `token` begin.
   * @param {string} token
   */
  async #listPrefixes(token) {
    if (this.#stream !== undefined) return [this.#stream];
    const module = await this.#loadModule().catch((error) => (error instanceof WebAssembly.CompileError ? null : Promise.reject(error)));
    // A token that it cannot read is for the CDN to judge.
    const claims = module && findTokenClaims(module, token);
    return claims && !claims.covers_default_stream ? claims.prefixes : [''];
  }

  /** @param {string} token */
  async #askAboutToken(token) {
    const url = getPlaylistUrl(this.#defaultUrl, (await this.#listPrefixes(token))[0]);
    const { response, denial } = await fetchPlaylist(new CdnAccess(this.#defaultUrl, token, this.#loadModule), url);
    // A CDN checks the credential before it looks for the playlist.
    const hasVerdict = isAccessDenial(denial) || response.ok || response.status === 404 || response.status === 503;
    if (hasVerdict && !this.#isDestroyed) this.#handlers.handleRenewal(token, denial ? describeStreamState(denial).message : '');
  }

  /**
   * In place of a playlist that it lacks, a CDN origin names the live streams below that directory.
   * @param {string[]} prefixes
   * @returns {Promise<PlaylistState>}
   */
  async #findLiveStreams(prefixes) {
    let state = 'no_stream_list';
    for (const prefix of prefixes) {
      const { response, denial } = await fetchPlaylist(this.#access, getPlaylistUrl(this.#defaultUrl, prefix));
      if (isAccessDenial(denial)) return { state: denial };
      const text = await response.text();
      const names = response.ok ? [prefix] : /^Live streams:(.*)/m.exec(text)?.[1].split(' ').filter(Boolean);
      if (names) state = 'no_playlist';
      if (names?.length > 0 && !this.#isDestroyed) this.#handlers.handleStreams(names);
    }
    // An origin of one stream lists none, and serves it in the root.
    if (state === 'no_stream_list' && (await fetchPlaylist(this.#access, getPlaylistUrl(this.#defaultUrl, ''))).response.ok) {
      this.#stream = '';
      state = 'connecting';
    }
    return { state };
  }

  /** @returns {Promise<PlaylistState>} */
  async #reloadPlaylist() {
    const prefixes = await this.#listPrefixes(this.#token);
    if (prefixes[0] === '') this.#stream = '';
    if (this.#stream === undefined) return this.#findLiveStreams(prefixes);
    const { response, denial } = await fetchPlaylist(this.#access, getPlaylistUrl(this.#defaultUrl, this.#stream));
    if (isAccessDenial(denial)) return { state: denial };
    if (response.status === 503) return { state: this.#latest.hasAdvanced ? 'source_stopped' : 'no_playlist' };
    if (!response.ok) return { state: 'playlist_refused' };
    const text = removeCredentials(await response.text());
    const now = performance.now();
    if (text !== this.#latest.text) this.#latest = { text, changeTime: now, hasAdvanced: now - this.#reloadTime < MAX_RELOAD_INTERVAL_MS };
    this.#reloadTime = now;
    const playlist = parsePlaylist(text, response.url);
    if (playlist.hasEnded) return { state: 'ended', playlist };
    if (now - this.#latest.changeTime > MAX_PLAYLIST_AGE_MS) return { state: 'source_stopped', playlist };
    return { state: this.#latest.hasAdvanced ? 'playing' : 'connecting', playlist };
  }
}

// Plays the broadcaster's HLS address while the viewer cannot play. It reloads the playlist, which also tells why no picture comes.

import { CdnAccess, FIXED_ADDRESS_LIFETIME_S, removeCredentials } from './cdn_access.js';
import { listSupportedCodecs } from './codecs.js';
import { HlsLoader } from './hls_loader.js';
import { parsePlaylist } from './hls_playlist.js';
import { NativeHlsPlayer } from './native_hls_player.js';
import { describePlayback, isAccessDenial } from './playback_state.js';
import { makeTimeoutSignal } from './timeout_signal.js';

/** @typedef {{state: string, playlist?: Playlist}} PlaylistState */

// Half of an origin's target duration (RFC 8216, Section 6.3.4).
const RELOAD_INTERVAL_MS = 1000;
const PLAYLIST_TIMEOUT_MS = 5000;
// Three target durations. A CDN serves its last playlist for as long as no origin has a newer one.
const MAX_PLAYLIST_AGE_MS = 6000;
// A playlist that differs from an older one than this may have stopped long ago. A hidden tab's timers can be that late.
const MAX_RELOAD_INTERVAL_MS = 8000;

export class HlsFallback {
  #video;
  #url;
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

  /**
   * @param {HTMLVideoElement} video
   * @param {import('./live_player.js').LivePlayer} livePlayer
   * @param {{url: string, token: string, loadModule: () => Promise<WebAssembly.Module>}} options
   */
  constructor(video, livePlayer, { url, token, loadModule }) {
    this.#video = video;
    this.#url = url;
    this.#access = new CdnAccess(url, token, loadModule);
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
    this.#access.setToken(token);
  }

  get hasTokenExpired() {
    return this.#state === 'expired_token';
  }

  get motionState() {
    if (this.#player.isPlaying) return 'playing';
    return this.#player.isPaused ? 'paused' : 'stalled';
  }

  /**
   * @param {(state: string) => string} refineState
   * @returns {PlaybackDescription}
   */
  describePlayback(refineState) {
    if (this.#unsupportedCause) return { label: 'Unsupported', message: this.#unsupportedCause };
    const description = describePlayback({ state: refineState(this.#state) }, this.#player);
    const hasStream = this.#state === 'playing' || this.#player.isPlaying;
    return { ...description, notice: hasStream ? `${description.notice} Playing over HLS, with a longer delay.`.trim() : '' };
  }

  get #player() {
    return this.#nativePlayer ?? this.#livePlayer;
  }

  async #followPlaylist() {
    if (listSupportedCodecs().length === 0) this.#selectNativePlayer('This browser cannot play the stream. Update it, or use another device.');
    for (; !this.#isDestroyed; await new Promise((resolve) => setTimeout(resolve, RELOAD_INTERVAL_MS))) {
      const { state, playlist } = await this.#reloadPlaylist().catch(() => /** @type {PlaylistState} */ ({ state: 'no_seeder' }));
      if (playlist?.unsupportedTag) this.#selectNativePlayer(`This browser cannot play an HLS playlist with ${playlist.unsupportedTag}.`);
      if (playlist && !this.#nativePlayer && !this.#unsupportedCause) this.#loader ??= await this.#createLoader();
      if (this.#isDestroyed) return;
      this.#state = state;
      // A browser's own player needs no CORS, unlike fetch. A playlist of variants never changes.
      if (state === 'playing' || state === 'no_seeder' || playlist?.unsupportedTag) this.#nativePlayer?.ensurePlayback();
      if (playlist && !this.#nativePlayer) this.#loader?.followPlaylist(playlist, state === 'playing');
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
    if (this.#isDestroyed) return;
    if (!this.#video.canPlayType('application/vnd.apple.mpegurl')) this.#unsupportedCause = cause;
    else this.#nativePlayer ??= new NativeHlsPlayer(this.#video, () => this.#access.authorizeUrl(this.#url, FIXED_ADDRESS_LIFETIME_S));
  }

  /** @returns {Promise<PlaylistState>} */
  async #reloadPlaylist() {
    const { response, denial } = await this.#access.fetchPlaylist({ cache: 'no-store', signal: makeTimeoutSignal(PLAYLIST_TIMEOUT_MS) });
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

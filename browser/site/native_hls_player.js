// Lets the browser play an HLS address itself: an iPhone without Media Source Extensions, or a playlist that HlsLoader cannot read.

import { ListenerSet } from './listener_set.js';

const PROGRESS_TIMEOUT_MS = 1000;
// Without progress although the playlist advances.
const RESTART_TIMEOUT_MS = 20_000;

export class NativeHlsPlayer {
  #video;
  #getUrl;
  #listeners = new ListenerSet();
  #isActive = false; // The element has a source that has neither failed nor ended.
  #startTime = 0;
  #progressTime = -Infinity;
  // These are as in LivePlayer, and unknown.
  media = { hasSegment: false, video_codec: 'video' };
  isReplaying = false;
  hasFailed = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {() => string} getUrl
   */
  constructor(video, getUrl) {
    this.#video = video;
    this.#getUrl = getUrl;
    this.#listeners.addListener(video, 'timeupdate', () => {
      if (!video.paused && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) this.#progressTime = performance.now();
    });
    for (const type of ['error', 'ended']) this.#listeners.addListener(video, type, () => (this.#isActive = false));
    // The buffer is old after a pause.
    this.#listeners.addListener(video, 'play', () => {
      if (video.played.length > 0 && performance.now() - this.#progressTime > 2 * PROGRESS_TIMEOUT_MS) this.#stopPlayback();
    });
  }

  get isPlaying() {
    return !this.#video.paused && performance.now() - this.#progressTime < PROGRESS_TIMEOUT_MS;
  }

  get isPaused() {
    return this.#isActive && this.#video.paused;
  }

  destroy() {
    this.#listeners.removeListeners();
    this.#stopPlayback();
  }

  // Call regularly while the playlist advances.
  ensurePlayback() {
    const hasStalled = !this.isPaused && performance.now() - Math.max(this.#startTime, this.#progressTime) > RESTART_TIMEOUT_MS;
    if (this.#isActive && !hasStalled) return;
    this.#isActive = true;
    this.#startTime = performance.now();
    this.#video.src = this.#getUrl();
    this.#video.play().catch(() => {}); // If the browser refuses to start by itself, the player is paused.
  }

  #stopPlayback() {
    this.#isActive = false;
    this.#video.removeAttribute('src');
    this.#video.load();
  }
}

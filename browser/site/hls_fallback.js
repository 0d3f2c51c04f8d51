// Plays the broadcaster's HLS address where WebTransport is missing or blocked.

const RETRY_DELAY_MS = 2000;

export class HlsFallback {
  #video;
  #hls = null;
  #retryTimer;
  #isDestroyed = false;
  #hasFailed = false;

  constructor(video, url) {
    this.#video = video;
    this.#startPlayback(url).catch(() => (this.#hasFailed = true));
  }

  // Returns a state as describePlayback does.
  describePlayback() {
    const video = this.#video;
    const notice = 'Playing over HLS, with a longer delay.';
    if (video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#hasFailed = false;
      return { label: video.paused ? 'Paused' : 'Live', message: '', notice };
    }
    if (this.#hasFailed) return { label: 'No connection', message: 'The stream cannot be loaded.', notice: '' };
    return { label: video.ended ? 'Ended' : 'Buffering', message: '', notice };
  }

  destroy() {
    this.#isDestroyed = true;
    clearTimeout(this.#retryTimer);
    this.#hls?.destroy();
    this.#video.onerror = null;
    this.#video.removeAttribute('src');
    this.#video.load();
  }

  async #startPlayback(url) {
    await import('./hls.light.min.js');
    if (this.#isDestroyed) return;
    const scheduleRetry = () => {
      this.#hasFailed = true;
      clearTimeout(this.#retryTimer);
      this.#retryTimer = setTimeout(() => this.#startPlayback(url), RETRY_DELAY_MS);
    };
    this.#hls?.destroy();
    if (Hls.isSupported()) {
      this.#hls = new Hls();
      this.#hls.on(Hls.Events.ERROR, (_, error) => error.fatal && scheduleRetry());
      this.#hls.loadSource(url);
      this.#hls.attachMedia(this.#video);
    } else {
      this.#video.onerror = scheduleRetry;
      this.#video.src = url;
    }
    this.#video.play().catch(() => {}); // If the browser refuses to start by itself, its controls show a play button.
  }
}

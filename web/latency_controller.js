// Keeps a video element a small margin behind the end of its buffer.

// Media arrives a segment at a time, so the buffer is a sawtooth. Its minimum over this window is the margin.
const MARGIN_WINDOW_MS = 2600;
const SEGMENT_DURATION_S = 1;
const MIN_MARGIN_S = 0.2;
const MAX_MARGIN_S = 0.4;
export const SEEK_MARGIN_S = 1.5;
const RATE_ADJUSTMENT = 0.08; // Browsers keep the pitch, so this is hard to notice.

export class LatencyController {
  #video;
  #restartDecoder;
  /** @type {{time: number, buffered: number}[]} */
  #bufferSamples = [];
  hasStarted = false;

  /**
   * If `restartDecoder` is given, it replaces a seek, which could land on an open-GOP keyframe and fail there.
   * @param {HTMLVideoElement} video
   * @param {() => void} restartDecoder
   */
  constructor(video, restartDecoder) {
    this.#video = video;
    this.#restartDecoder = restartDecoder;
  }

  // The delay that the browser's buffer adds, in seconds.
  get margin() {
    return this.#bufferSamples.length ? Math.min(...this.#bufferSamples.map((sample) => sample.buffered)) : 0;
  }

  getBufferedDuration() {
    const { buffered, currentTime } = this.#video;
    return buffered.length ? Math.max(0, buffered.end(buffered.length - 1) - currentTime) : 0;
  }

  /**
   * Starts playback once enough is buffered. `segmentTime` is when the latest segment was due, by performance.now.
   * @param {number} segmentTime
   */
  controlLatency(segmentTime) {
    const video = this.#video;
    const { buffered } = video;
    const now = performance.now();
    if (buffered.length === 0) return;
    const [start, end] = [buffered.start(buffered.length - 1), buffered.end(buffered.length - 1)];
    // The buffer that leaves the margin when the next segment arrives.
    const target = Math.max(0, SEGMENT_DURATION_S - (now - segmentTime) / 1000) + (MIN_MARGIN_S + MAX_MARGIN_S) / 2;
    const seekToLiveEdge = () => {
      if (this.#restartDecoder) this.#restartDecoder();
      else video.currentTime = Math.max(start, end - target);
      this.#bufferSamples = [];
    };

    if (!this.hasStarted) {
      if (end - start < target) return;
      this.hasStarted = true;
      // Only the first two segments can hold a second keyframe.
      const isSeekUnsafe = this.#restartDecoder && end - start < 2.5 * SEGMENT_DURATION_S;
      video.currentTime = isSeekUnsafe ? start : end - target;
      video.play().catch(() => {}); // If the browser refuses to start by itself, its controls show a play button.
    }
    if (video.paused) return;

    // Packet loss before the publisher leaves holes in the buffer, at which the browser would wait forever.
    const isWaiting = !video.seeking && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
    if (isWaiting && video.currentTime < start) seekToLiveEdge();

    this.#bufferSamples = this.#bufferSamples.filter((sample) => now - sample.time <= MARGIN_WINDOW_MS);
    this.#bufferSamples.push({ time: now, buffered: this.getBufferedDuration() });
    if (now - this.#bufferSamples[0].time < MARGIN_WINDOW_MS / 2) return;
    const margin = this.margin;
    if (margin > SEEK_MARGIN_S) seekToLiveEdge();
    const rate = 1 + RATE_ADJUSTMENT * (Number(margin > MAX_MARGIN_S) - Number(margin < MIN_MARGIN_S) / 2);
    if (video.playbackRate !== rate) video.playbackRate = rate;
  }
}

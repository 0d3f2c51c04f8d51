// Plays segments from any source in a video element. mpegts.js stalls when timestamps jump or tracks change, so each
// break starts a new Transmuxer at the keyframe that follows it.

import { LatencyController, SEEK_MARGIN_S } from './latency_controller.js';
import { ListenerSet } from './listener_set.js';
import { removeTrack } from './segment_record.js';
import { Transmuxer } from './transmuxer.js';

const CONTROL_INTERVAL_MS = 50;
// The time for a segment to reach the browser's buffer.
const APPEND_DURATION_MS = 60;
const PROGRESS_TIMEOUT_MS = 700;
// A segment and the largest margin have played by then. A picture that moves later was resumed after a pause.
const MAX_APPEND_AGE_MS = 3000;
// mpegts.js holds back up to three pictures, and a slide show has one in a segment.
const MAX_UNPLAYED_SEGMENT_COUNT = 6;
const MAX_RECENT_SEGMENT_COUNT = 16;

export class LivePlayer {
  #video;
  #lastFrame;
  #listeners = new ListenerSet();
  #intervalId;
  /** @type {Transmuxer | null} */
  #transmuxer = null;
  /** @type {LatencyController | null} */
  #controller = null;
  #isContinuous = false; // The transmuxer has had every segment up to the latest.
  #hasAudioFormatChanged = false; // Since the transmuxer started.
  #isPreview = false; // The latest segment is not yet due.
  /** @type {Segment[]} */
  #recentSegments = []; // Since the latest keyframe.
  #appendTime = 0;
  #restartTime = 0;
  #progress = { time: -Infinity, position: 0 };
  #unplayedSegmentCount = 0;
  /** @type {Partial<Segment>} */
  latestSegment = {};
  hasFailed = false; // Decoding failed, and nothing has played since.

  /**
   * `lastFrame` is a canvas that covers `video` while one transmuxer replaces another.
   * @param {HTMLVideoElement} video
   * @param {HTMLCanvasElement} lastFrame
   */
  constructor(video, lastFrame) {
    this.#video = video;
    this.#lastFrame = lastFrame;
    this.#listeners.addListener(video, 'loadeddata', () => (lastFrame.hidden = true));
    this.#listeners.addListener(video, 'error', () => this.#handleError(video.error?.message));
    this.#intervalId = setInterval(() => this.#controlPlayback(), CONTROL_INTERVAL_MS);
  }

  destroy() {
    clearInterval(this.#intervalId);
    this.#listeners.removeListeners();
    this.#destroyTransmuxer();
    this.#lastFrame.hidden = true; // Another player may use the element.
  }

  // By the user, or by a browser that refuses to start by itself.
  get isPaused() {
    return Boolean(this.#controller?.hasStarted) && this.#video.paused;
  }

  get isPlaying() {
    const now = performance.now();
    return !this.isPaused && now - this.#progress.time < PROGRESS_TIMEOUT_MS && now - this.#appendTime < MAX_APPEND_AGE_MS;
  }

  // The delay that the browser's buffer adds, in seconds.
  get margin() {
    return this.#controller?.margin ?? 0;
  }

  /**
   * Shows the first picture of `segment`, which starts with a keyframe, until the first call of appendSegment.
   * @param {Segment} segment
   */
  showPreview(segment) {
    this.appendSegment(segment);
    this.#isPreview = true;
    this.#controlPlayback();
  }

  /**
   * Call with each result of parseRecord.
   * @param {Segment} segment
   */
  appendSegment(segment) {
    if (this.#isPreview) {
      this.#isPreview = false;
      this.#appendTime = performance.now();
      this.#isContinuous &&= segment.number === this.latestSegment.number;
    }
    if (this.#recentSegments.some(({ number }) => number === segment.number)) return; // Its source has reconnected.
    this.latestSegment = segment;
    this.#appendTime = performance.now();
    if (segment.starts_with_keyframe || segment.is_break || this.#recentSegments.length >= MAX_RECENT_SEGMENT_COUNT) {
      this.#recentSegments = [];
    }
    // The new decoder needs the pictures since the keyframe, but must not get their sound.
    if (segment.changes_audio_format) {
      this.#hasAudioFormatChanged = true;
      this.#recentSegments = this.#recentSegments.map((each) => removeTrack(each, segment.audio_pid));
    }
    if (segment.starts_with_keyframe || this.#recentSegments.length > 0) this.#recentSegments.push(segment);
    if (!this.#isContinuous) return;

    // Until a new decoder can start, the old one continues with the new audio format.
    const replacesDecoder = this.#hasAudioFormatChanged && this.#recentSegments[0]?.can_start_decoder;
    // A paused element gets nothing, since its buffer would overflow. It continues from the live edge.
    if (segment.is_break || replacesDecoder || this.isPaused) {
      const remaining = this.isPlaying ? Math.min(this.#controller.getBufferedDuration(), SEEK_MARGIN_S) : 0;
      this.#restartTime = this.#appendTime + 1000 * remaining;
      this.#isContinuous = false;
    } else if (segment.has_frames && ++this.#unplayedSegmentCount > MAX_UNPLAYED_SEGMENT_COUNT) {
      this.#handleError(`playback did not advance for ${MAX_UNPLAYED_SEGMENT_COUNT} segments`);
      this.hasFailed = !document.hidden; // Browsers suspend silent video in a hidden tab.
    } else {
      if (segment.changes_audio_format) this.#transmuxer.resetAudioFormat(segment.audio_pid);
      this.#transmuxer.appendMedia(segment.media);
    }
  }

  #controlPlayback() {
    const now = performance.now();
    const video = this.#video;
    if (!this.#isContinuous && !this.isPaused && now >= this.#restartTime && this.#recentSegments[0]?.media.length) {
      this.#restartTransmuxer();
    }
    if (!video.paused && !video.seeking && video.currentTime > this.#progress.position) {
      this.#progress.time = now;
      this.#unplayedSegmentCount = 0;
      this.hasFailed = false;
    }
    if (!this.#isPreview && now - this.#appendTime >= APPEND_DURATION_MS) {
      this.#controller?.controlLatency(this.#appendTime - this.latestSegment.age_ms);
    }
    this.#progress.position = video.currentTime;
  }

  #restartTransmuxer() {
    this.#destroyTransmuxer();
    const transmuxer = new Transmuxer(this.#video, (message) => {
      if (this.#transmuxer === transmuxer) this.#handleError(message);
    });
    this.#transmuxer = transmuxer;
    const [first, ...others] = this.#recentSegments;
    this.#controller = new LatencyController(this.#video, first.entry_size ? () => (this.#isContinuous = false) : null);
    this.#isContinuous = true;
    this.#hasAudioFormatChanged = false;
    this.#unplayedSegmentCount = 0;
    transmuxer.appendMedia(first.entryMedia);
    for (const segment of others) transmuxer.appendMedia(segment.media);
  }

  #destroyTransmuxer() {
    if (!this.#transmuxer) return;
    if (this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA && this.#video.videoWidth > 0) {
      this.#lastFrame.width = this.#video.videoWidth;
      this.#lastFrame.height = this.#video.videoHeight;
      this.#lastFrame.getContext('2d').drawImage(this.#video, 0, 0);
      this.#lastFrame.hidden = false;
    }
    this.#transmuxer.destroy();
    this.#transmuxer = this.#controller = null;
    this.#isContinuous = false;
  }

  /**
   * Playback starts again at the next keyframe.
   * @param {string} message
   */
  #handleError(message) {
    console.warn(`Playback failed: ${message}`);
    this.hasFailed = true;
    this.#recentSegments = [];
    this.#destroyTransmuxer();
  }
}

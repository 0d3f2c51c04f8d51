// Keeps one MediaSource filled from a MediaTimeline, around the position of its element. The browser holds only seconds of
// media, so every seek writes that anew. A MediaSource cannot gain or lose a track, so such a change needs another writer.

import { getMediaSourceClass } from './codecs.js';
import { findLaterIndex } from './media_timeline.js';
import { AudioReader, SILENCE_FORMAT, VideoReader } from './sample_readers.js';
import { TrackBuffer } from './track_buffer.js';

// In seconds from the element's position.
const WRITE_DURATION = 10;
const MIN_WRITE_DURATION = 2.5;
const KEPT_DURATION = 1;
const REMOVAL_INTERVAL = 2;
// It shortens WRITE_DURATION. Chromium holds 30 MiB of video on a small device, and makes room during a seek by removing any of it.
const MAX_WRITE_SIZE = 12e6;
// When the element has less audio than the first, silence fills it up to the second.
const MIN_AUDIO_DURATION = 0.1;
const FILLED_AUDIO_DURATION = 0.5;
// An audio decoder needs the frames before the first one that is heard. It starts with the video decoder if that is earlier.
const AUDIO_PREROLL = 0.1;
const MAX_UNSHOWN_FRAME_COUNT = 12;
const DRAIN_TIMEOUT = 0.5;
const DECODER_START_TIMEOUT = 0.5;
// A longer hole within this of the position shows that the browser has evicted media. Missing pictures leave shorter ones.
const EVICTION_LOOKAHEAD = 0.2;
const MAX_HOLE_DURATION = 0.3;
const MIN_REWRITE_INTERVAL = 2;
// The picture of a playing element can be this far ahead of its position.
const MAX_PICTURE_LEAD = 0.08;

export class MediaWriter {
  #video;
  #timeline;
  #audioSelector;
  #handlers;
  #source = new (getMediaSourceClass())();
  #url = URL.createObjectURL(this.#source);
  /** @type {{video?: TrackBuffer, audio?: TrackBuffer}} */
  #buffers = {};
  /** @type {VideoReader | null} */
  #videoReader = null;
  /** @type {AudioReader | null} */
  #audioReader = null;
  /** @type {number | null} */
  #pendingPosition = null; // The element gets it once its buffers have no other media.
  // WebKitGTK can deadlock at a seek before the first append. Chromium would play from the keyframe until a later seek.
  #seeksAfterAppend = Boolean(window.ManagedMediaSource);
  #continuesPlayback = false; // `#pendingPosition` must not precede the picture that is shown.
  #hasLeadIn = false;
  #hasAppended = false; // Since the latest seek.
  #isClearing = false;
  /** @type {number | null} */
  #drainTime = null; // When the draining of the video decoder began, in seconds of performance.now.
  /** @type {number | null} */
  #firstAppendTime = null; // In seconds of performance.now.
  #playsAfterSeek = false; // If the page is late, a drained element ends and pauses, before or during the seek.
  #removalTime = 0;
  #rewritePosition = -Infinity; // Of the latest eviction.
  #isRequestPending = false; // The element has not completed the seek to `requestedPosition`.
  requestedPosition = NaN; // This and the next are of the latest seek.
  requestTime = NaN; // In seconds of performance.now.
  /** @type {number | undefined} */
  refusedAudioTime; // Of the audio that the browser has failed to append.
  hasDrainedDecoder = false; // The latest end of the source was before a gap, and not that of the stream.
  tracks;

  /**
   * @param {HTMLVideoElement} video
   * @param {import('./media_timeline.js').MediaTimeline} timeline
   * @param {import('./audio_selector.js').AudioSelector} audioSelector
   * @param {{hasVideo: boolean, hasAudio: boolean}} tracks
   * @param {(message: string) => void} handleError
   */
  constructor(video, timeline, audioSelector, tracks, handleError) {
    this.#video = video;
    this.#timeline = timeline;
    this.#audioSelector = audioSelector;
    // A closure in a method would keep that method's samples for as long as the buffers.
    const handleIdle = this.#source.onsourceopen = () => this.writeSamples();
    /** @type {(message: string, time: number) => void} */
    const handleAudioError = (message, time) => {
      this.refusedAudioTime = time;
      handleError(message);
    };
    this.#handlers = { video: { handleIdle, handleError }, audio: { handleIdle, handleError: handleAudioError } };
    this.tracks = tracks;
    // A ManagedMediaSource opens only with this, or with another source for AirPlay.
    if (!window.MediaSource) video.disableRemotePlayback = true;
    video.src = this.#url;
  }

  get position() {
    return this.#pendingPosition ?? this.#video.currentTime;
  }

  get isSeeking() {
    return this.#pendingPosition !== null || this.#video.seeking;
  }

  // Whether the element's `seeking` event is for this writer's request. It seeks again if its media ends before that position.
  get isOwnSeek() {
    const { currentTime, duration } = this.#video;
    if (this.requestedPosition > duration) return Math.abs(currentTime - duration) <= 0.001;
    return Number.isNaN(this.requestedPosition) || (this.#isRequestPending && Math.abs(currentTime - this.requestedPosition) <= 0.001);
  }

  // Call at the element's `seeked` event, which can be that of an earlier seek.
  completeSeek() {
    this.#isRequestPending &&= this.#video.seeking;
  }

  // The earliest position from which a playing element shows no picture again.
  get continuationPosition() {
    const position = this.#continuesPlayback ? Math.max(this.position, this.#video.currentTime) : this.position;
    return Math.max(position, Math.min(position + MAX_PICTURE_LEAD, this.#timeline.playableEnd));
  }

  // Up to where audio has been written.
  get audioTime() {
    return this.#audioReader?.time ?? 0;
  }

  // Whether the element has a keyframe at which a decoder fails to start, because it lacks its lead-in.
  get hasDependentKeyframe() {
    return this.#videoReader?.hasOmittedLeadIn ?? false;
  }

  /** @param {number} time */
  hasWrittenUntil(time) {
    return (this.#videoReader?.time ?? Infinity) > time && (this.#audioReader?.time ?? Infinity) > time;
  }

  destroy() {
    this.#source.onsourceopen = null;
    for (const buffer of Object.values(this.#buffers)) buffer.destroy();
    URL.revokeObjectURL(this.#url);
    this.#video.removeAttribute('src');
    this.#video.load();
  }

  // Writes the media at the current position again. A playing element advances until its buffers are cleared.
  rewriteMedia() {
    this.seekTo(this.position, !this.#video.paused && !this.#isWaiting);
  }

  /**
   * @param {number} position
   * @param {boolean} continuesPlayback
   */
  seekTo(position, continuesPlayback = false) {
    this.#continuesPlayback = continuesPlayback;
    const keyframe = this.tracks.hasVideo ? this.#timeline.findKeyframe(position) : undefined;
    // Rounding must not select the picture before a keyframe.
    this.#pendingPosition = this.#removalTime = Math.max(position, (keyframe?.time ?? 0) + 0.001);
    this.#hasAppended = false;
    this.#playsAfterSeek ||= this.#drainTime !== null && !this.#hasPausedBeforeGap;
    this.#drainTime = null;
    this.#hasLeadIn = Boolean(keyframe?.lead_in);
    this.#videoReader = keyframe && new VideoReader(keyframe);
    const audioTime = Math.max(0, Math.min(this.#pendingPosition - AUDIO_PREROLL, keyframe?.time ?? Infinity));
    this.#audioReader = this.tracks.hasAudio ? new AudioReader(this.#timeline, this.#audioSelector, audioTime) : null;
    this.#isClearing = Object.keys(this.#buffers).length > 0;
    for (const buffer of Object.values(this.#buffers)) buffer.removeSamples(Infinity);
    this.writeSamples();
  }

  // Call when the timeline has grown, and regularly.
  writeSamples() {
    if (this.#source.readyState === 'closed' || this.#video.error) return;
    if (this.#isClearing && !this.#isIdle) return;
    this.#isClearing = false;
    // Any update opens an ended source again, with the duration of its media. That would limit each seek.
    if (this.#source.readyState === 'open' && this.#isIdle && this.#source.duration !== Infinity) this.#source.duration = Infinity;
    if (this.#videoReader?.isInterrupted || (this.#videoReader?.isEvicted && !this.#video.paused)) return this.rewriteMedia();
    const { position } = this;
    const isWaiting = this.#isWaiting;
    // An element waits a few frames before the end of its video, unless its decoder is drained.
    const now = performance.now() / 1000;
    const isDraining = this.#canDrainDecoder && now < (this.#drainTime ??= now) + DRAIN_TIMEOUT;
    if (this.#isNearBlockingFrame(isWaiting && !isDraining ? MAX_UNSHOWN_FRAME_COUNT : 1)) return this.seekTo(this.#videoReader.blockingFrame.time);
    const isPaused = this.#video.paused && this.#video.played.length > 0 && !this.isSeeking;
    if (!isPaused && this.#lacksWrittenMedia) {
      this.#rewritePosition = position;
      return this.rewriteMedia();
    }
    const endTime = isPaused ? 0 : Math.floor(position) + this.#computeWriteDuration();
    const requiredAudioTime = isWaiting || this.audioTime < position + MIN_AUDIO_DURATION ? position + FILLED_AUDIO_DURATION : 0;
    this.#applyPendingPosition();
    const videoEndTime = this.#pendingPosition !== null && this.#hasLeadIn && !this.#seeksAfterAppend ? -Infinity : endTime;
    const samples = { video: this.#videoReader?.readSamples(videoEndTime), audio: this.#audioReader?.readSamples(endTime, requiredAudioTime) };
    if (this.#appendSamples(samples)) this.#maintainBuffers();
  }

  // A ManagedMediaSource may evict any media at any time. An element need not stall there: Chromium's sound continues.
  get #lacksWrittenMedia() {
    const start = this.position + EVICTION_LOOKAHEAD;
    return this.#isIdle && !this.isSeeking && Math.abs(this.position - this.#rewritePosition) > MIN_REWRITE_INTERVAL &&
      this.hasWrittenUntil(start + MAX_HOLE_DURATION) &&
      Object.values(this.#buffers).some((buffer) => !buffer.hasPendingSamples && !buffer.hasMediaWithin(start, start + MAX_HOLE_DURATION));
  }

  /** @param {number} frameCount */
  #isNearBlockingFrame(frameCount) {
    const frame = this.#videoReader?.blockingFrame;
    return frame !== undefined && this.position > frame.time - frameCount * frame.duration;
  }

  // The end of the source drains it. Later audio keeps the element from ending there. Without an audio track it may end.
  get #canDrainDecoder() {
    return this.#isNearBlockingFrame(MAX_UNSHOWN_FRAME_COUNT) && !this.isSeeking &&
      (!this.#audioReader || this.#timeline.audioEnd > this.#videoReader.blockingFrame.time + DRAIN_TIMEOUT);
  }

  // That is the fan's pause. A drained element that has ended is beyond the blocking frame.
  get #hasPausedBeforeGap() {
    return this.#video.paused && !this.#video.ended && (this.#video.seeking || !this.#isNearBlockingFrame(0));
  }

  #computeWriteDuration() {
    return Math.min(WRITE_DURATION, Math.max(MIN_WRITE_DURATION, this.#timeline.measureDuration(this.position, MAX_WRITE_SIZE)));
  }

  get #hasWrittenAll() {
    return (this.#videoReader?.isAtEnd ?? true) && (this.#audioReader?.isAtEnd ?? true) &&
      !Object.values(this.#buffers).some((buffer) => buffer.hasPendingSamples);
  }

  // WebKitGTK can also deadlock at a seek while it starts them. An element without media at its first position does not report their start.
  get #hasStartedDecoders() {
    const now = performance.now() / 1000;
    return !Number.isNaN(this.requestTime) || this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA ||
      now > (this.#firstAppendTime ??= now) + DECODER_START_TIMEOUT;
  }

  get #isWaiting() {
    return this.isSeeking || this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
  }

  get #isIdle() {
    return Object.values(this.#buffers).every((buffer) => buffer.isIdle);
  }

  /**
   * Returns false after an error.
   * @param {{video?: Sample[], audio?: Sample[]}} samples
   */
  #appendSamples(samples) {
    const names = /** @type {const} */ (['video', 'audio']).filter((name) => samples[name]);
    const formats = { video: this.#videoReader?.format, audio: samples.audio?.[0]?.format ?? SILENCE_FORMAT };
    for (const name of names) {
      try {
        this.#buffers[name] ??= new TrackBuffer(this.#source, formats[name], this.#handlers[name]);
      } catch ({ message }) {
        this.#handlers[name].handleError(`${name}: ${message}`, this.position);
        return false;
      }
    }
    for (const name of names) this.#buffers[name].appendSamples(samples[name]);
    this.#hasAppended = true;
    return true;
  }

  #applyPendingPosition() {
    const timeline = this.#timeline;
    if (this.#source.readyState === 'open') this.#source.setLiveSeekableRange(timeline.start, Math.max(timeline.start, timeline.end, this.position));
    const canSeek = this.#video.readyState >= HTMLMediaElement.HAVE_METADATA &&
      (!this.#seeksAfterAppend || (this.#isIdle && this.#hasAppended && this.#hasStartedDecoders));
    if (this.#pendingPosition !== null && canSeek) {
      this.#video.currentTime = this.requestedPosition = this.#continuesPlayback ? this.continuationPosition : this.#pendingPosition;
      this.requestTime = performance.now() / 1000;
      this.#isRequestPending = true;
      this.#pendingPosition = null;
      if (this.#playsAfterSeek && this.#video.paused) this.#video.play().catch(() => {});
      this.#continuesPlayback = this.#playsAfterSeek = false;
    }
  }

  #maintainBuffers() {
    if (!this.#isIdle || this.#source.readyState !== 'open' || this.#pendingPosition !== null) return;
    if (this.#canDrainDecoder && (this.#buffers.audio?.hasMediaWithin(this.#videoReader.blockingFrame.time + DRAIN_TIMEOUT, Infinity) ?? true)) {
      this.hasDrainedDecoder = true;
      this.#source.endOfStream();
    } else if (this.#timeline.hasEnded && this.#hasWrittenAll) {
      this.hasDrainedDecoder = false;
      this.#source.endOfStream();
    } else if (!this.isSeeking && this.position > this.#removalTime + REMOVAL_INTERVAL) {
      this.#removePlayedSamples();
    }
  }

  // A removal extends to the next keyframe, and can take that group of pictures too if it has leading pictures.
  #removePlayedSamples() {
    this.#removalTime = this.position;
    const { keyframes } = this.#timeline;
    const keptTime = this.position - KEPT_DURATION;
    const endTime = this.tracks.hasVideo ? keyframes[findLaterIndex(keyframes, keptTime) - 2]?.time : keptTime;
    if (!(endTime > 0)) return;
    for (const buffer of Object.values(this.#buffers)) buffer.removeSamples(endTime);
  }
}

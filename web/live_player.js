// Plays segments from any source in a video element, live or from the recent past. See journal/media-path.md.
//
//   segments -> MediaTimeline -> MediaWriter -> element
//            -> PresentationClock -> RateController
//
// The timeline keeps the frames, so after any failure of the element a new writer continues at the same position.
// Positions and durations are in seconds.

import { AudioSelector } from './audio_selector.js';
import { CaptionDecoder } from './caption_decoder.js';
import { CaptionTracks } from './caption_tracks.js';
import { findMediaType, nameVideoProfile } from './codecs.js';
import { ListenerSet } from './listener_set.js';
import { MediaTimeline, findLaterIndex, MIN_LEAD_IN_TIME } from './media_timeline.js';
import { MediaWriter } from './media_writer.js';
import { PresentationClock } from './presentation_clock.js';
import { RateController } from './rate_controller.js';

const CONTROL_INTERVAL_MS = 40;
// While nothing is due within STEADY_HORIZON. Each wake-up costs more CPU time than the work that it does.
const STEADY_INTERVAL_MS = 160;
const STEADY_HORIZON = 0.5;
// A live player that is further behind seeks. A fan's seek to within this of the live position returns to it.
const MAX_LATENESS = 1.5;
// A seek aims this far beyond the live position, which advances meanwhile.
const SEEK_DURATION = 0.08;
// A join can download three segments before it has the live position. If the first comes this soon, the link is much faster
// than the stream. So playback starts with that much media, and catches up.
const FAST_JOIN_DURATION = 1;
const JOIN_BUFFER_DURATION = 0.8;
const MAX_JOIN_LATENESS = 3;
const MAX_SEEK_ERROR = 0.5;
const MAX_SEEK_RETRY_COUNT = 2;
const PROGRESS_TIMEOUT = 0.7;
const MIN_STALL_DURATION = 0.25;
// Without progress although the media is there.
const STALL_TIMEOUT = 4;
// A failure after this much playback counts as the first again.
const RECOVERY_DURATION = 2;
// Audio that is further behind the segment's end is replaced by silence, and delays nothing.
const MAX_AUDIO_LAG = 1.5;
// The fan is told if each segment's audio loses more than the first, for the second.
const MIN_LATE_AUDIO_DURATION = 0.1;
const LATE_AUDIO_NOTICE_DELAY = 2.5;
// A stalled player that is further ahead of the live position waits for it, and would otherwise run out of media again.
const MAX_EARLINESS = 0.3;
// A seek at each change of the MediaSource omits less.
const MIN_REPORTED_JUMP = 0.25;
// A cue at the end of a stream can be this much later than the sum of the frames' durations.
const END_CUE_TOLERANCE = 0.05;
const MAX_PLAUSIBLE_DELAY = 120;
// A new source's segment that begins this far before the end of the media repeats that. Dates that differ more, beyond the
// source's live delay, are unrelated.
const MIN_OVERLAP_MS = 250;
const MAX_OVERLAP_MS = 20_000;
const MAX_RECENT_SEGMENT_COUNT = 256;

function readClock() {
  return performance.now() / 1000;
}

export class LivePlayer {
  #video;
  #lastFrame;
  #handleCue;
  #handleStall;
  #handleJump;
  #listeners = new ListenerSet();
  /** @type {number | undefined} */
  #timer;
  #timeline = new MediaTimeline();
  #clock = new PresentationClock();
  #audioSelector = new AudioSelector(this.#timeline);
  #rateController = new RateController();
  #captionDecoder = new CaptionDecoder((caption) => this.captionTracks.addCaption(caption));
  captionTracks;
  /** @type {MediaWriter | null} */
  #writer = null;
  // poster: the element shows an old picture, because the live one has not arrived. ready: it starts when its picture is due.
  /** @type {'poster' | 'ready' | 'started'} */
  #phase = 'ready';
  #creationTime = readClock();
  #isJoining = false; // It has started behind the live position, or the input catches up, and it has not reached that position.
  #hasUserPaused = false;
  #appliedRate = 1;
  #seekRetryCount = 0;
  #position = 0; // The latest of the element.
  #progressTime = -Infinity;
  #isWaitExpected = true; // Since `#progressTime`.
  #stallTime = Infinity;
  #failure = { count: 0, position: -Infinity };
  #undecodableKeyframeCount = 0;
  #unplayableProfile = ''; // Of the latest video frames.
  #lateAudioStart = Infinity; // The position since which each segment's audio has been late.
  #isAudioLate = false;
  #hasNewSource = false;
  /** @type {string[]} */
  #recentKeys = [];
  /** @type {Partial<Segment>} */
  #latestSegment = {};
  isReplaying = false;
  startsPaused = false; // pausePlayback has been called before the element has started.

  /**
   * `lastFrame` is a canvas that covers `video` while that has no picture. `handleCue` gets each SCTE-35 cue as it is played.
   * `handleStall` is called after the picture has stood for another reason than a pause, a fan's seek or a break in the media.
   * `handleJump` is called when playback passes over media that it has, other than by a fan's seek, for each segment with
   * pictures that lack their keyframe, and for the time that a move to HLS omits.
   * @param {HTMLVideoElement} video
   * @param {{lastFrame: HTMLCanvasElement, handleCue?: (cue: TimedCue, programTimeMs: number | null) => void,
   *   handleStall?: (duration: number) => void, handleJump?: (position: number, duration: number) => void}} options
   */
  constructor(video, { lastFrame, handleCue = () => {}, handleStall = () => {}, handleJump = () => {} }) {
    this.#video = video;
    this.#lastFrame = lastFrame;
    this.#handleCue = handleCue;
    this.#handleStall = handleStall;
    this.#handleJump = handleJump;
    this.captionTracks = new CaptionTracks(video);
    this.#listeners.addListener(video, 'loadeddata', () => (lastFrame.hidden ||= video.videoWidth > 0));
    this.#listeners.addListener(video, 'error', () => video.error && this.#handleError(video.error.message));
    // Chromium pauses a muted video in a hidden tab, and any video in a frozen one. It does not continue the latter.
    this.#listeners.addListener(video, 'pause', () => (this.#hasUserPaused ||= this.isPaused && !video.error && !(document.hidden && video.muted)));
    this.#listeners.addListener(video, 'play', () => (this.#hasUserPaused &&= video.paused));
    this.#listeners.addListener(video, 'play', () => (this.startsPaused &&= video.paused));
    this.#listeners.addListener(document, 'resume', () => this.#hasUserPaused || !this.isPaused || (this.#phase = 'ready'));
    this.#listeners.addListener(video, 'seeking', () => this.#followSeek());
    this.#listeners.addListener(video, 'seeked', () => this.#writer?.completeSeek());
    // An element whose decoder is drained before a gap can end there. Its page must not take that for the end of the stream.
    this.#listeners.addListener(video, 'ended', (event) => {
      if (!this.#writer?.hasDrainedDecoder) return;
      event.stopImmediatePropagation();
      this.#controlPlayback();
    }, true);
    // A hidden tab's timers are late.
    for (const type of ['loadedmetadata', 'seeked', 'play', 'waiting']) this.#listeners.addListener(video, type, () => this.#controlPlayback());
    this.#runControlLoop();
  }

  /** @param {boolean} keepsPicture For the next player of the element. */
  destroy(keepsPicture = false) {
    clearTimeout(this.#timer);
    this.#listeners.removeListeners();
    this.#destroyWriter();
    this.captionTracks.removeCaptions(Infinity);
    this.#lastFrame.hidden ||= !keepsPicture;
  }

  // By the user, or by a browser that refuses to start by itself.
  get isPaused() {
    return this.#phase === 'started' && this.#video.paused && !this.#video.ended;
  }

  get isPlaying() {
    const isCurrent = this.isReplaying || this.#isJoining || this.#livePosition < this.#timeline.end + (this.#timeline.hasEnded ? 0 : MAX_LATENESS);
    return !this.isPaused && isCurrent && readClock() - this.#progressTime < PROGRESS_TIMEOUT;
  }

  // Decoding has failed repeatedly, and nothing has played since.
  get hasFailed() {
    return this.#failure.count > 1 || this.#undecodableKeyframeCount > 1;
  }

  /** @returns {MediaDescription} */
  get media() {
    const { video_codec, unplayable_video, number } = this.#latestSegment;
    const audio = { ...this.#audioSelector.describeAudio(this.#position), is_audio_late: this.#isAudioLate && !this.isReplaying };
    return { hasSegment: number !== undefined, video_codec, unplayable_video, ...audio };
  }

  // From the publisher's input to the screen. Without presentation times, it rests on the device's clock or is unknown.
  get delay() {
    if (this.#clock.delay) return this.#clock.delay + this.#livePosition - this.#shownPosition;
    const delay = (Date.now() - this.programTimeMs) / 1000;
    return delay > this.#timeline.end - this.#shownPosition && delay < MAX_PLAUSIBLE_DELAY ? delay : null;
  }

  get timeBehindLive() {
    return Math.max(0, this.#liveEdge - this.#shownPosition);
  }

  // How far behind the live position a replay can start.
  get replayDuration() {
    return Math.max(0, this.#liveEdge - this.#timeline.start);
  }

  // Of the media that has arrived and is not yet live.
  get scheduledDuration() {
    return this.#timeline.end - this.#livePosition;
  }

  get programTimeMs() {
    return this.#timeline.findProgramTimeMs(this.#shownPosition);
  }

  // No segment has followed the latest call of changeSource.
  get hasNewSource() {
    return this.#hasNewSource;
  }

  get audioTracks() {
    const selected = this.#audioSelector.selectTrack(this.#position);
    return this.#audioSelector.listTracks(this.#position).map(({ id, language }) => ({ id, language, is_selected: id === selected?.id }));
  }

  /** @param {AudioPreference} preference */
  setAudioPreference(preference) {
    const previous = this.#audioSelector.selectTrack(this.#position);
    this.#audioSelector.preference = preference;
    if (this.#audioSelector.selectTrack(this.#position) !== previous) this.#writer?.rewriteMedia();
  }

  /** @param {number} duration 0 returns to the live position. */
  seekBehindLive(duration) {
    const hasEnded = this.#video.ended;
    const { end } = this.#timeline;
    // A player that waits in an outage goes back from its last picture, unless `duration` includes that wait.
    const countsFromEnd = !this.isReplaying && !this.isPaused && this.#liveEdge - duration > end - MAX_LATENESS;
    if (end > 0) this.#seekTo((countsFromEnd ? Math.min(this.#liveEdge, end) : this.#liveEdge) - duration);
    // An element pauses at its end, which is not the fan's pause.
    if (hasEnded && this.isReplaying) this.#phase = 'ready';
  }

  // Playback then continues at this position, and not live.
  pausePlayback() {
    this.isReplaying = this.#hasUserPaused = this.#phase === 'started';
    this.startsPaused = this.#phase !== 'started';
    this.#video.pause();
  }

  /**
   * For segments without presentation times: moves the live position forward.
   * @param {number} duration Of the media that is left after it.
   */
  limitScheduledDuration(duration) {
    this.#clock.setLivePosition(readClock(), Math.max(this.#livePosition, this.#timeline.end - duration));
  }

  // The next segments come from another source of the same stream. The media so far stays.
  changeSource() {
    this.#recentKeys = [];
    this.#hasNewSource = true;
  }

  /**
   * Whether `segment`, as the first of a new source, would repeat media of the previous one.
   * @param {Partial<Segment>} segment
   */
  repeatsPreviousSource(segment) {
    return this.#hasNewSource && this.overlapsMedia(segment);
  }

  /**
   * Whether `segment`, as the first of a new source, would follow the unfinished media of the previous one.
   * @param {Partial<Segment>} segment
   */
  continuesPreviousSource(segment) {
    const intervalMs = this.#measureSourceIntervalMs(segment);
    return intervalMs >= -MIN_OVERLAP_MS && intervalMs < MAX_OVERLAP_MS;
  }

  /**
   * Returns the time from the unfinished media of the previous source to `segment`, as the first of a new one, or else NaN.
   * @param {Partial<Segment>} segment
   */
  #measureSourceIntervalMs({ program_time_ms: programTimeMs }) {
    const timeline = this.#timeline;
    return this.#hasNewSource && !timeline.hasEnded ? programTimeMs - (timeline.findProgramTimeMs(timeline.end) ?? NaN) : NaN;
  }

  /** @param {Partial<Segment>} segment */
  overlapsMedia({ program_time_ms: programTimeMs, live_delay_ms: liveDelayMs = 0 }) {
    const overlapMs = this.#timeline.findProgramTimeMs(this.#timeline.end) - programTimeMs;
    return overlapMs > MIN_OVERLAP_MS && overlapMs < MAX_OVERLAP_MS + liveDelayMs;
  }

  // For a stream whose last segment is not appended.
  endMedia() {
    this.#timeline.hasEnded = true;
  }

  /**
   * Call with each result of parseRecord.
   * @param {Segment} segment
   */
  appendSegment(segment) {
    const key = `${segment.number} ${segment.program_time_ms}`;
    if (this.#recentKeys.includes(key)) return; // Its source has reconnected.
    this.#recentKeys = [...this.#recentKeys.slice(-MAX_RECENT_SEGMENT_COUNT), key];
    // A viewer reports its own gaps. HLS has no presentation times, and no such reports.
    const intervalMs = segment.presentationTime === undefined ? this.#measureSourceIntervalMs(segment) : NaN;
    if (this.#hasNewSource) Object.assign(segment, { is_break: true, continues_video: false, video_frames_before_break: [] });
    this.#hasNewSource = false;
    this.#removeUnplayableVideo(segment);
    const timeline = this.#timeline;
    const previousEnd = timeline.playableEnd;
    const followsEnd = timeline.hasEnded;
    const previousAudioEnd = timeline.audioEnd;
    const placement = timeline.appendSegment(segment);
    if (timeline.audioEnd > previousAudioEnd) this.#recordAudioArrival(previousAudioEnd);
    if (segment.duration_ms > 0) this.#latestSegment = segment;
    if (placement) {
      if (segment.video_frames.length > 0) this.#undecodableKeyframeCount = 0;
      else if (segment.starts_with_keyframe && segment.video_codec) ++this.#undecodableKeyframeCount;
      this.#updateClock(segment, placement, previousEnd);
      if (placement.isBreak) this.#captionDecoder.resetState();
      this.#captionDecoder.readFrames(placement.videoFrames);
      this.captionTracks.removeCaptions(timeline.start);
      if (followsEnd && this.#video.ended) this.#destroyWriter();
    }
    this.#controlPlayback();
    if (intervalMs > MIN_OVERLAP_MS) this.#handleJump(placement ? timeline.breakTime : timeline.end, intervalMs / 1000);
    if (placement?.omittedDuration > 0) this.#handleJump(placement.videoFrames[0]?.time ?? timeline.end, placement.omittedDuration);
  }

  /** @param {number} start Of the audio that has just arrived. The writer has written silence in place of late audio. */
  #recordAudioArrival(start) {
    const isLate = this.#writer?.audioTime > start + MIN_LATE_AUDIO_DURATION;
    this.#lateAudioStart = isLate ? Math.min(this.#lateAudioStart, this.#position) : Infinity;
    this.#isAudioLate = this.#position > this.#lateAudioStart + LATE_AUDIO_NOTICE_DELAY;
  }

  /** @param {Segment} segment The demultiplexer knows only which codecs the browser has. */
  #removeUnplayableVideo(segment) {
    const format = segment.video_frames[segment.video_frames.length - 1]?.format;
    if (format) this.#unplayableProfile = findMediaType(format) ? '' : nameVideoProfile(segment.video_codec, format);
    for (const name of /** @type {const} */ (['video_frames', 'video_frames_before_break'])) {
      segment[name] = segment[name].filter((frame) => findMediaType(frame.format));
    }
    if (this.#unplayableProfile && segment.video_codec) Object.assign(segment, { video_codec: '', unplayable_video: this.#unplayableProfile });
  }

  // `#position` is as old as the latest control step.
  get #shownPosition() {
    return this.#writer && !this.#video.seeking ? this.#writer.position : this.#position;
  }

  get #livePosition() {
    return this.#clock.getLivePosition(readClock());
  }

  // A stream continues during an outage, and not after its end.
  get #liveEdge() {
    return this.#timeline.hasEnded ? Math.min(this.#livePosition, this.#timeline.end) : this.#livePosition;
  }

  /**
   * @param {Segment} segment
   * @param {{start: number, isBreak: boolean, followsStep: boolean}} placement
   * @param {number} previousEnd
   */
  #updateClock(segment, { start, isBreak, followsStep }, previousEnd) {
    const timeline = this.#timeline;
    if (segment.presentationTime === undefined) {
      // Playback continues where it has stalled.
      const isContinued = this.#livePosition > -Infinity && this.#livePosition < previousEnd;
      this.#clock.setLivePosition(readClock(), Math.max(isContinued ? this.#livePosition : previousEnd, timeline.start));
      return;
    }
    const end = start + segment.duration_ms / 1000;
    const audioLag = end - timeline.audioEnd;
    const lag = Math.max(end - timeline.playableEnd, audioLag < MAX_AUDIO_LAG ? audioLag : 0);
    this.#clock.recordSegment(readClock(), {
      start,
      isBreak,
      followsStep,
      lag: segment.video_frames.length > 0 || !segment.video_codec ? Math.min(lag, segment.live_delay_ms / 1000) : 0,
      presentationTime: segment.presentationTime / 1000,
      liveDelay: segment.live_delay_ms / 1000,
      isPreroll: segment.isPreroll,
    });
    this.#isJoining ||= this.#clock.isCatchingUp && !this.isReplaying;
  }

  // Follows a seek by the browser's own controls or by the embedding page.
  #followSeek() {
    const { currentTime } = this.#video;
    if (this.#writer && !this.#writer.isOwnSeek) {
      this.#failure.count = 0;
      // A call of play() after the end seeks to the start, which nobody has asked to see again.
      const isRewind = this.#timeline.hasEnded && this.#position > this.#timeline.end - 0.1 && currentTime <= this.#timeline.start;
      // The decoder has already started at a buffered keyframe. A new MediaSource discards it before it reports a failure.
      this.#seekTo(isRewind ? Infinity : currentTime, this.#writer.hasDependentKeyframe);
    }
  }

  // WebKitGTK can end a seek near the end of its buffer. That of a new MediaSource is usually exact.
  #verifySeek() {
    const { isSeeking, requestedPosition, requestTime } = this.#writer;
    const elapsedTime = readClock() - requestTime;
    if (isSeeking || !(elapsedTime < 1) || this.#seekRetryCount >= MAX_SEEK_RETRY_COUNT) return;
    if (this.#video.currentTime < requestedPosition + elapsedTime * this.#video.playbackRate + MAX_SEEK_ERROR) return;
    ++this.#seekRetryCount;
    this.#position = requestedPosition;
    this.#startWriter();
  }

  /**
   * @param {number} position
   * @param {boolean} replacesWriter
   */
  #seekTo(position, replacesWriter = false) {
    const livePosition = Math.min(this.#livePosition + SEEK_DURATION, this.#timeline.end);
    this.#isJoining = false;
    this.#seekRetryCount = 0;
    this.isReplaying = position < livePosition - MAX_LATENESS;
    this.#position = Math.max(this.#timeline.start, this.isReplaying ? position : livePosition);
    this.#stallTime = Infinity;
    this.#rateController.resetRate();
    this.#applyRate();
    if (this.#writer && !replacesWriter && this.#hasRightTracks()) this.#writer.seekTo(this.#position);
    else this.#startWriter();
  }

  #selectTracks() {
    const hasAudio = this.#audioSelector.hasAudio(this.#position);
    return { hasVideo: this.#timeline.hasVideo(this.#position) && !(hasAudio && this.#timeline.isPausedBeforeLeadIn(this.#position)), hasAudio };
  }

  // An audio track that is no longer needed gets silence.
  #hasRightTracks() {
    const { hasVideo, hasAudio } = this.#selectTracks();
    return hasVideo === this.#writer.tracks.hasVideo && (!hasAudio || this.#writer.tracks.hasAudio);
  }

  // A new MediaSource would show an earlier picture during a seek, and also if its keyframe precedes MIN_LEAD_IN_TIME.
  #canDeferAudioTrack() {
    const keyframe = this.#timeline.findKeyframe(this.#position);
    return this.#writer.tracks.hasVideo && this.#timeline.hasVideo(this.#position) && !this.#audioSelector.hasAudioAt(this.#position) &&
      (this.#writer.isSeeking || keyframe?.decode_time < MIN_LEAD_IN_TIME);
  }

  #startWriter() {
    this.#destroyWriter();
    const tracks = this.#selectTracks();
    // Audio that starts shortly before the first keyframe waits for it.
    const awaitsVideo = !tracks.hasVideo && this.#latestSegment.video_codec && this.#timeline.keyframes.length === 0;
    if (!(tracks.hasVideo || (tracks.hasAudio && this.#timeline.audioEnd > 0 && !awaitsVideo))) return;
    const writer = this.#writer = new MediaWriter(this.#video, this.#timeline, this.#audioSelector, tracks, (message) => {
      setTimeout(() => writer === this.#writer && this.#handleError(message));
    });
    writer.seekTo(this.#position);
  }

  #destroyWriter() {
    const video = this.#video;
    if (!this.#writer) return;
    // An element that seeks still shows its previous picture, unless it has not had one.
    const hasPicture = video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA || (video.seeking && video.played.length > 0);
    if (hasPicture && video.videoWidth > 0) {
      this.#lastFrame.width = video.videoWidth;
      this.#lastFrame.height = video.videoHeight;
      this.#lastFrame.getContext('2d').drawImage(video, 0, 0);
      this.#lastFrame.hidden = false;
    }
    if (!this.isPaused) this.#phase = 'ready';
    this.#stallTime = Infinity;
    this.#writer.destroy();
    this.#writer = null;
    this.captionTracks.clearDisplay();
  }

  #runControlLoop() {
    // First, since a listener for cues may destroy this player.
    this.#timer = setTimeout(() => this.#runControlLoop(), this.#isSteady ? STEADY_INTERVAL_MS : CONTROL_INTERVAL_MS);
    this.#controlPlayback();
  }

  // Whether the element advances at the live position, and has its media until after the next call.
  get #isSteady() {
    const { cues } = this.#timeline;
    const horizon = this.#position + STEADY_HORIZON;
    return this.#rateController.isSettled && this.#writer?.hasWrittenUntil(horizon) &&
      findLaterIndex(cues, horizon) === findLaterIndex(cues, this.#position);
  }

  #controlPlayback() {
    if (this.#timeline.end === 0 || this.#listeners.isRemoved) return;
    this.#isWaitExpected ||= this.isPaused || this.isReplaying || document.hidden || this.#timeline.hasEnded;
    if (this.#writer) this.#verifySeek();
    const cues = this.#writer ? this.#recordProgress() : [];
    const [position, hasPlayed] = [this.#position, this.#progressTime > -Infinity];
    if (!this.#writer) this.#resumePlayback();
    else if (this.#phase !== 'started') this.#startWhenDue();
    else if (this.isPaused) this.#stallTime = Infinity;
    else this.#followLivePosition();
    if (!this.#awaitsLivePosition) this.#writer?.writeSamples();
    // These come last, since a listener may destroy this player.
    if (hasPlayed && this.#position > position + MIN_REPORTED_JUMP) this.#handleJump(this.#position, this.#position - position);
    for (const cue of cues) if (!this.#listeners.isRemoved) this.#handleCue(cue, this.#timeline.findProgramTimeMs(cue.time));
  }

  // After a pause of the encoder, the next media arrives before it is due.
  get #awaitsLivePosition() {
    return this.#phase === 'started' && this.#writer?.isSeeking === false && this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA &&
      this.#livePosition < this.#position - MAX_EARLINESS;
  }

  // Returns the cues that playback has reached, also by a seek.
  #recordProgress() {
    const previousPosition = this.#position;
    // The `seeking` event may be yet to come.
    if (this.#video.seeking) return [];
    this.#position = this.#writer.position;
    // An element pauses at its end, which can precede the timeline's.
    if (this.#video.ended && this.#timeline.hasEnded && this.#progressTime > -Infinity) {
      return [...this.#timeline.takeCues(previousPosition, this.#position), ...this.#timeline.takeCues(Infinity, this.#timeline.end + END_CUE_TOLERANCE)];
    }
    if (this.#video.paused || this.#writer.isSeeking || this.#position <= previousPosition + 0.002) return [];
    const waitDuration = readClock() - this.#progressTime - (this.#position - previousPosition) / this.#video.playbackRate;
    const isAtBreak = Math.abs(this.#position - this.#timeline.breakTime) < MAX_LATENESS;
    if (waitDuration > MIN_STALL_DURATION && !this.#isWaitExpected && !isAtBreak) this.#handleStall(waitDuration);
    // Cues before the first picture were not skipped.
    if (this.#progressTime === -Infinity) this.#timeline.takeCues(previousPosition, previousPosition);
    this.#isWaitExpected = false;
    this.#progressTime = readClock();
    this.#stallTime = Infinity;
    if (this.#position > this.#failure.position + RECOVERY_DURATION) this.#failure.count = 0;
    return this.#timeline.takeCues(previousPosition, this.#position);
  }

  // At the start, and after a failure. A second failure at one position shows that the media there is damaged.
  #resumePlayback() {
    const timeline = this.#timeline;
    // The live position can precede what has been shown, as when the next stream arrives early.
    let position = this.isReplaying ? this.#position : Math.max(this.#position, this.#livePosition + SEEK_DURATION);
    if (this.#failure.count > 1 && timeline.hasVideo(position)) {
      const keyframe = timeline.keyframes[findLaterIndex(timeline.keyframes, this.#failure.position)];
      if (!keyframe) return;
      position = Math.max(position, keyframe.time);
    } else if (this.#failure.count > 0 && position > timeline.playableEnd) {
      return;
    }
    if (this.#latestSegment.isPreroll && readClock() - this.#creationTime < FAST_JOIN_DURATION) {
      // Short segments take a moment to add up.
      if (timeline.end < timeline.start + JOIN_BUFFER_DURATION) return;
      this.#isJoining = position > timeline.end - JOIN_BUFFER_DURATION;
      position = Math.min(position, timeline.end - JOIN_BUFFER_DURATION);
    } else if (this.#phase === 'ready' && position > timeline.playableEnd) {
      this.#phase = 'poster';
      position = timeline.findKeyframe(Infinity)?.time ?? timeline.start;
    }
    this.#position = Math.max(timeline.start, position);
    this.#startWriter();
    if (!this.#writer && this.#phase === 'poster') this.#phase = 'ready';
  }

  #startWhenDue() {
    if (this.#phase === 'poster') {
      if (this.#livePosition + SEEK_DURATION > this.#timeline.playableEnd) return;
      this.#phase = 'ready';
      this.seekBehindLive(0);
    }
    if (!this.#writer || !(this.isReplaying || this.#livePosition + SEEK_DURATION >= this.#position - 0.01)) return;
    this.#phase = 'started';
    if (this.startsPaused) return this.pausePlayback();
    this.#video.play().catch(() => {}); // If the browser refuses to start by itself, the player is paused.
  }

  #followLivePosition() {
    const timeline = this.#timeline;
    const now = readClock();
    const lateness = Math.min(this.#livePosition, timeline.end) - this.#position;
    if (lateness < MAX_LATENESS && !this.#writer.isSeeking) this.isReplaying = false;
    // A slow decoder must be allowed to complete a seek.
    const isBehind = this.isReplaying ? this.#position < timeline.start - MAX_LATENESS :
      lateness > (this.#isJoining ? MAX_JOIN_LATENESS : MAX_LATENESS) && !this.#writer.isSeeking;
    if (isBehind) return this.#seekTo(this.isReplaying ? timeline.start : Infinity);
    if (!this.#hasRightTracks() && !this.#canDeferAudioTrack()) {
      this.#position = this.#writer.continuationPosition;
      return this.#startWriter();
    }

    this.#isJoining &&= this.#livePosition - this.#position > SEEK_DURATION;
    if (this.isReplaying || (this.#isJoining && this.#livePosition > timeline.end)) this.#rateController.resetRate();
    else if (this.#progressTime > now - 0.1) this.#rateController.recordError(this.#livePosition - this.#position, this.#clock.rate, this.#isJoining);
    else this.#rateController.resetErrors();
    this.#applyRate();

    const lacksMedia = timeline.playableEnd < this.#position + 1 || this.#awaitsLivePosition ||
      document.hidden; // Browsers suspend silent video there.
    this.#stallTime = lacksMedia ? Infinity : Math.min(this.#stallTime, now);
    if (now - this.#stallTime > STALL_TIMEOUT) this.#handleError(`playback did not advance for ${STALL_TIMEOUT} s`);
    else if (now - this.#stallTime > 0.2 && !this.#writer.isSeeking) this.#jumpOverHole();
  }

  // A fan may change the speed of a replay.
  #applyRate() {
    const { rate } = this.#rateController;
    if (rate !== (this.isReplaying ? this.#appliedRate : this.#video.playbackRate)) this.#video.playbackRate = this.#appliedRate = rate;
  }

  // Pictures can be missing before a keyframe.
  #jumpOverHole() {
    const { buffered } = this.#video;
    const start = Array.from({ length: buffered.length }, (_, index) => buffered.start(index)).find((time) => time > this.#position);
    if (start === undefined) return;
    this.#position = start;
    this.#writer.seekTo(start);
  }

  /** @param {string} message */
  #handleError(message) {
    if (!this.#writer) return;
    console.warn(`Playback failed: ${message}`);
    const { tracks, refusedAudioTime: audioTime = this.#shownPosition } = this.#writer;
    // Not every browser says which decoder has failed.
    const isAudioError = /audio/i.test(message) && this.#audioSelector.selectTrack(audioTime) !== undefined &&
      !(this.#audioSelector.findSuspension(audioTime)?.end > this.#writer.audioTime);
    if (isAudioError || this.#failure.count > 1 || !tracks.hasVideo) this.#audioSelector.suspendAudio(audioTime);
    if (!isAudioError) this.#failure = { count: this.#failure.count + 1, position: this.#position };
    this.#destroyWriter();
    // Chromium pauses an element that has failed.
    if (!this.#hasUserPaused) this.#phase = 'ready';
  }
}

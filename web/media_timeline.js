// The frames that a page has received, on the one timeline of its video element. Media after a break directly follows that
// before it, so the timeline has no holes. Times are in seconds. It uses no DOM and reads no clock.

// How far a fan can go back, unless the media is larger than MAX_SIZE bytes.
const REPLAY_DURATION = 60;
const MAX_SIZE = 100e6;
// Older media is kept this much longer, for a replay that has started there.
const EVICTION_DELAY = 5;
// Timestamps that jump further without a flag are a break too.
const MAX_BACKWARD_JUMP = 2;
const MAX_FORWARD_JUMP = 10;
// Timestamps that skip this much, and advance this much more than the program time, follow a step of the encoder's clock.
const MIN_CLOCK_STEP = 0.5;
// The most by which a frame's presentation time exceeds its decoding time.
const MAX_REORDERING = 0.25;
// A decoder outputs a picture once it has got this many more.
const DECODER_FRAME_COUNT = 3;
// Audio plays alone once it is this far beyond the video.
const MAX_VIDEO_PAUSE = 1.5;
// The room before a keyframe for pictures that are decoded and not shown.
export const LEAD_IN_DURATION = 0.005;
// While its first seek is pending, Chromium shows the first buffered picture if that is within 1 s of position 0
// (kSeekToStartFudgeRoom). So a keyframe with a lead-in is not decoded before this time.
export const MIN_LEAD_IN_TIME = 1.01;

/**
 * Returns the index of the first of the ordered `items` that is later than `time`.
 * @param {{time: number}[]} items
 * @param {number} time
 */
export function findLaterIndex(items, time) {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (items[middle].time > time) high = middle;
    else low = middle + 1;
  }
  return low;
}

/**
 * Returns the last of the ordered `items` that is not later than `time`, or else the first.
 * @template {{time: number}} Item
 * @param {Item[]} items
 * @param {number} time
 */
function findItem(items, time) {
  return items[Math.max(0, findLaterIndex(items, time) - 1)];
}

/**
 * A reader that still has `frame` must not keep the later ones alive.
 * @param {Frame} frame
 */
function evictFrame(frame) {
  const { next } = frame;
  Object.assign(frame, { next: undefined, isEvicted: true });
  return next;
}

export class MediaTimeline {
  /** @type {TimelineSegment[]} */
  #segments = [];
  /** @type {Frame[]} */
  keyframes = []; // Each video frame links to the `next`.
  /** @type {Map<number, Frame[]>} */
  audioFrames = new Map(); // By the track's ID.
  /** @type {TimedCue[]} */
  cues = [];
  /** @type {Frame | null} */
  #lastVideoFrame = null;
  /** @type {number | undefined} */
  #offset; // From the timestamps since the latest break to the timeline.
  // A multiplexer sends audio before or after its video, so the tracks reach a change of `#offset` in different segments.
  /** @type {{offset: number, changeTime: number, endTime: number, audioTimes: Map<number, number>} | null} */
  #previousPeriod = null; // The tracks of `audioTimes` may still continue it, up to `endTime`. They are heard up to `changeTime`.
  /** @type {Map<number, number>} */
  #audioTimes = new Map(); // By the track's ID, the position of its last frame that has the present `#offset`.
  /** @type {Map<number, Frame[]>} */
  #earlyAudioFrames = new Map(); // By the track's ID. They are far beyond the other media, and keep their timestamps.
  /** @type {WeakSet<TimedCue>} */
  #reachedCues = new WeakSet();
  #needsPeriod = true; // No segment with a timestamp has followed that break.
  #previousStart = 0; // Of the latest segment.
  #requiresKeyframe = true;
  #byteCount = 0; // Of all segments so far.
  #firstTime = 0; // From which the media that is kept can be decoded.
  breakTime = 0; // Of the latest.
  videoEnd = 0;
  audioEnd = 0;
  hasEnded = false;

  get end() {
    return Math.max(this.videoEnd, this.audioEnd);
  }

  // The earliest position to seek to.
  get start() {
    return Math.max(this.#firstTime, this.end - REPLAY_DURATION);
  }

  /**
   * Returns the duration of about `size` bytes of media from `position` on.
   * @param {number} position
   * @param {number} size
   */
  measureDuration(position, size) {
    const first = this.findSegment(position);
    const last = this.#segments.find(({ byteOffset }) => byteOffset > first.byteOffset + size);
    return last ? size * (last.time - first.time) / (last.byteOffset - first.byteOffset) : Infinity;
  }

  // Up to where an element can play before more arrives.
  get playableEnd() {
    if (!this.hasVideo(this.end) || this.hasEnded) return this.end;
    return this.videoEnd - DECODER_FRAME_COUNT * this.#lastVideoFrame.duration;
  }

  /**
   * Whether an element at `position` should have a video track. It would otherwise wait for video that has stopped.
   * @param {number} position
   */
  hasVideo(position) {
    if (this.keyframes.length === 0 || position < this.keyframes[0].time - MAX_VIDEO_PAUSE) return false;
    const decoderDelay = DECODER_FRAME_COUNT * this.#lastVideoFrame.duration;
    return position < this.videoEnd - 2 * decoderDelay || this.audioEnd < this.videoEnd + decoderDelay + MAX_VIDEO_PAUSE;
  }

  /**
   * Whether `position` is in a long pause of the video before a keyframe with a lead-in. Only a seek reaches that keyframe,
   * and a decoder that starts in the pause gets too few pictures to output one.
   * @param {number} position
   */
  isPausedBeforeLeadIn(position) {
    return position >= this.keyframes[findLaterIndex(this.keyframes, position)]?.pauseTime;
  }

  /** @param {number} position */
  findSegment(position) {
    return findItem(this.#segments, position);
  }

  /**
   * Returns when the media at `position` reached the publisher, in milliseconds of Unix time, if that is known.
   * @param {number} position
   */
  findProgramTimeMs(position) {
    const segment = this.findSegment(position);
    return segment?.programTimeMs === undefined ? null : Math.round(segment.programTimeMs + 1000 * (position - segment.time));
  }

  /** @param {number} position */
  findKeyframe(position) {
    return findItem(this.keyframes, position);
  }

  /**
   * Returns the cues that playback has crossed from `previousPosition` to `position`, and the earlier ones that no call has returned.
   * @param {number} previousPosition
   * @param {number} position
   */
  takeCues(previousPosition, position) {
    const cues = this.cues.slice(0, findLaterIndex(this.cues, position)).filter((cue) => cue.time > previousPosition || !this.#reachedCues.has(cue));
    for (const cue of cues) this.#reachedCues.add(cue);
    return cues;
  }

  /**
   * Takes over the frames of `segment`, and changes their times. Returns nothing if it has no timestamp.
   * @param {Segment} segment
   */
  appendSegment(segment) {
    this.#appendVideo(segment.video_frames_before_break);
    if (this.hasEnded) this.#offset = undefined;
    const isBreak = this.#needsPeriod ||= segment.is_break || this.hasEnded || this.#isJump(segment.start_time);
    this.hasEnded = segment.is_end;
    if (isBreak && segment.start_time === null) return undefined;
    if (isBreak) this.#startPeriod(segment);
    const followsStep = !isBreak && this.#removeClockStep(segment);
    const hasHadVideo = this.#lastVideoFrame !== null;
    const videoFrames = this.#appendVideo(segment.video_frames);
    const omittedFrames = segment.video_frames.slice(0, segment.video_frames.length - videoFrames.length);
    const omittedDuration = hasHadVideo ? omittedFrames.reduce((sum, frame) => sum + frame.duration, segment.omitted_video_duration) : 0;
    const tracks = segment.audio_tracks.map((track) => this.#appendAudio(track, (segment.start_time ?? -Infinity) + this.#offset));
    const byteOffset = this.#byteCount;
    this.#byteCount += segment.size;
    if (segment.start_time === null) return undefined;

    const start = this.#previousStart = segment.start_time + this.#offset;
    const time = Math.max(start, this.breakTime, this.#segments[this.#segments.length - 1]?.time ?? 0);
    const programTimeMs = segment.program_time_ms === undefined ? undefined : segment.program_time_ms + 1000 * (time - start);
    this.#segments.push({ time, byteOffset, tracks, programTimeMs });
    for (const cue of segment.cues) this.#appendCue({ ...cue, time: cue.time === null ? time : Math.max(time, cue.time + this.#offset) });
    this.#evictMedia();
    return { start, isBreak, followsStep, videoFrames, omittedDuration };
  }

  /** @param {number | null} startTime */
  #isJump(startTime) {
    if (startTime === null || this.#offset === undefined) return false;
    const time = startTime + this.#offset;
    return time < this.#previousStart - MAX_BACKWARD_JUMP || time > this.end + MAX_FORWARD_JUMP;
  }

  /**
   * Whether the encoder's clock has kept running, as through a skip.
   * @param {Segment} segment The first after a break.
   */
  #continuesClock({ start_time: startTime, program_time_ms: programTimeMs }) {
    if (this.#offset === undefined) return false;
    const drift = (programTimeMs - (this.findProgramTimeMs(startTime + this.#offset) ?? NaN)) / 1000;
    return !this.#isJump(startTime) || Math.abs(drift) < MAX_BACKWARD_JUMP;
  }

  /** @param {Segment} segment The first after a break. */
  #startPeriod(segment) {
    const { video_frames: frames, start_time: startTime } = segment;
    const [isSameClock, previousOffset] = [this.#continuesClock(segment), this.#offset];
    const keyframe = frames.find((frame) => frame.is_keyframe);
    const { end } = this;
    const stepsBack = (keyframe?.time ?? startTime) + previousOffset < this.videoEnd - MAX_REORDERING;
    this.#requiresKeyframe ||= !(segment.continues_video && frames.length > 0 && end < this.videoEnd + MAX_VIDEO_PAUSE);
    if (this.#requiresKeyframe) {
      if (this.#lastVideoFrame) this.#lastVideoFrame.duration += end - this.videoEnd;
      // A keyframe that has not arrived may have a lead-in too.
      const minDecodeTime = keyframe && !keyframe.lead_in ? 0 : MIN_LEAD_IN_TIME;
      this.breakTime = Math.max(minDecodeTime + (keyframe ? keyframe.time - keyframe.decode_time : 0), end);
      this.#offset = this.breakTime - (keyframe?.time ?? startTime);
    } else {
      this.#offset = this.#lastVideoFrame.decode_time + this.#lastVideoFrame.duration - frames[0].decode_time;
      this.breakTime = Math.min(this.videoEnd, frames[0].time + this.#offset);
    }
    this.#needsPeriod = false;
    this.#earlyAudioFrames.clear();
    this.#endPeriod(previousOffset, this.breakTime, this.breakTime + (stepsBack ? MAX_VIDEO_PAUSE : 0));
    const pendingCues = this.cues.splice(findLaterIndex(this.cues, end));
    if (isSameClock) this.#moveCues(pendingCues, this.#offset - previousOffset, this.breakTime);
  }

  /**
   * @param {number | undefined} offset
   * @param {number} changeTime
   * @param {number} endTime
   */
  #endPeriod(offset, changeTime, endTime) {
    this.#previousPeriod = offset === undefined ? null : { offset, changeTime, endTime, audioTimes: this.#audioTimes };
    this.#audioTimes = new Map();
  }

  /**
   * @param {TimedCue[]} cues
   * @param {number} shift
   * @param {number} minTime
   */
  #moveCues(cues, shift, minTime) {
    for (const cue of cues) this.#appendCue({ ...cue, time: Math.max(minTime, cue.time + shift) });
  }

  /**
   * Closes a hole in all tracks before `segment` in which no time has passed, and returns whether it did. The decoder continues.
   * @param {Segment} segment
   */
  #removeClockStep({ start_time: startTime, program_time_ms: programTimeMs, video_frames: frames, audio_tracks: tracks }) {
    if (startTime === null) return false;
    const [offset, start] = [this.#offset, startTime + this.#offset];
    const excess = ((this.findProgramTimeMs(start) ?? NaN) - programTimeMs) / 1000;
    // The demultiplexer has held the last frame before the hole, to learn its duration.
    const heldFrames = frames.filter((frame) => frame.time < startTime - MAX_REORDERING);
    const lastFrame = heldFrames[heldFrames.length - 1];
    const frameDuration = (heldFrames[heldFrames.length - 2] ?? this.#lastVideoFrame)?.duration ?? 0;
    const videoEnd = (lastFrame ? lastFrame.decode_time + offset : this.#lastVideoFrame?.decode_time ?? -Infinity) + frameDuration;
    const holeStart = this.audioEnd > videoEnd + MAX_VIDEO_PAUSE ? this.audioEnd : videoEnd;
    const hole = start - holeStart;
    if (!(hole > MIN_CLOCK_STEP && excess > MIN_CLOCK_STEP)) return false;
    const middle = holeStart + hole / 2;
    const hasAudio = this.audioEnd > middle ||
      tracks.some((track) => track.frames.some((frame) => Math.abs(frame.time + offset - middle) < frame.duration));
    if (hasAudio || frames[heldFrames.length]?.decode_time < startTime - MIN_CLOCK_STEP) return false;

    const step = excess > hole - MIN_CLOCK_STEP ? hole : excess;
    for (const frame of heldFrames) Object.assign(frame, { time: frame.time + step, decode_time: frame.decode_time + step });
    if (lastFrame) lastFrame.duration = frameDuration + hole - step;
    this.#offset -= step;
    this.#endPeriod(offset, Math.min(middle, start - step + MAX_REORDERING), middle);
    this.#moveCues(this.cues.splice(findLaterIndex(this.cues, holeStart)), -step, holeStart);
    return true;
  }

  /**
   * Returns the frames that can be decoded.
   * @param {Frame[]} newFrames
   */
  #appendVideo(newFrames) {
    const startIndex = this.#requiresKeyframe ? newFrames.findIndex((frame) => frame.is_keyframe) : 0;
    const frames = this.#needsPeriod || startIndex < 0 ? [] : newFrames.slice(startIndex);
    for (const frame of frames) {
      const previous = this.#lastVideoFrame;
      frame.time += this.#offset;
      frame.decode_time += this.#offset;
      frame.startsDecoder = this.#requiresKeyframe || frame.format !== previous.format;
      if (!this.#requiresKeyframe && frame.decode_time > previous.decode_time) previous.duration = frame.decode_time - previous.decode_time;
      if (this.#requiresKeyframe && previous && frame.lead_in && frame.time > previous.time + MAX_VIDEO_PAUSE) {
        frame.pauseTime = previous.time - 2 * DECODER_FRAME_COUNT * frame.duration;
      }
      // Chromium would stop at the hole between a break and a later keyframe, and not continue behind it.
      if (this.#requiresKeyframe && previous && frame.time > this.breakTime + 0.001) previous.duration = frame.time - previous.time;
      if (previous) previous.next = frame;
      const isEntryPoint = frame.startsDecoder || !frame.lead_in || frame.decode_time >= MIN_LEAD_IN_TIME;
      if (frame.is_keyframe && isEntryPoint) this.keyframes.push(Object.assign(frame, { byteOffset: this.#byteCount }));
      this.#lastVideoFrame = frame;
      this.#requiresKeyframe = false;
      this.videoEnd = Math.max(this.videoEnd, frame.time + frame.duration);
    }
    return frames;
  }

  /**
   * Returns the position of `frame` if it directly follows its track's audio from before the latest change of `#offset`.
   * @param {Frame} frame
   * @param {number} trackId
   */
  #locateInPreviousPeriod(frame, trackId) {
    const period = this.#previousPeriod;
    if (!period?.audioTimes.has(trackId)) return undefined;
    const time = frame.time + period.offset;
    const interval = time - period.audioTimes.get(trackId);
    if (interval > 0 && interval < MIN_CLOCK_STEP && time > this.#previousStart - MAX_FORWARD_JUMP && time < period.endTime) {
      period.audioTimes.set(trackId, time);
      return time;
    }
    period.audioTimes.delete(trackId);
    return undefined;
  }

  /**
   * @param {AudioTrackSegment} track
   * @param {number} start The position of its segment.
   * @returns {AudioTrackState}
   */
  #appendAudio({ frames: newFrames, ...track }, start) {
    if (!this.audioFrames.has(track.id)) this.audioFrames.set(track.id, []);
    const frames = this.audioFrames.get(track.id);
    const pendingFrames = [...this.#earlyAudioFrames.get(track.id) ?? [], ...newFrames];
    this.#earlyAudioFrames.set(track.id, []);
    for (const frame of pendingFrames) {
      const previous = frames[frames.length - 1];
      const oldTime = this.#locateInPreviousPeriod(frame, track.id);
      const time = oldTime ?? frame.time + this.#offset;
      const isInPeriod = oldTime === undefined ? time + frame.duration > this.breakTime : time < this.#previousPeriod.changeTime;
      if (!isInPeriod || time <= previous?.time || time > this.end + MAX_FORWARD_JUMP) continue;
      if (previous && time > Math.max(this.end, start) + MAX_VIDEO_PAUSE) {
        this.#earlyAudioFrames.get(track.id).push(frame);
        continue;
      }
      if (oldTime === undefined) this.#audioTimes.set(track.id, time);
      frame.time = time;
      if (previous) previous.next = frame;
      frames.push(frame);
      this.audioEnd = Math.max(this.audioEnd, frame.time + frame.duration);
    }
    return { ...track, format: frames[frames.length - 1]?.format };
  }

  /** @param {TimedCue} cue Encoders repeat a cue until its time. */
  #appendCue(cue) {
    const isRepetition = this.cues.some(({ time, data }) => Math.abs(time - cue.time) < 0.001 && `${data}` === `${cue.data}`);
    if (!isRepetition) this.cues.splice(findLaterIndex(this.cues, cue.time), 0, cue);
  }

  /** @param {{byteOffset?: number}} item */
  #exceedsMaxSize({ byteOffset }) {
    return this.#byteCount - byteOffset > MAX_SIZE;
  }

  #evictMedia() {
    const segments = this.#segments;
    const oldTime = this.end - REPLAY_DURATION - EVICTION_DELAY;
    while (segments.length > 1 && (this.#exceedsMaxSize(segments[0]) || segments[1].time < oldTime)) segments.shift();
    const firstTime = this.#firstTime = Math.max(this.#firstTime, segments[0].time);
    this.cues.splice(0, findLaterIndex(this.cues, firstTime) - 1);
    for (const frames of this.audioFrames.values()) frames.splice(0, findLaterIndex(frames, firstTime) - 1).forEach(evictFrame);
    if (this.keyframes.length > 0) this.#evictVideo();
  }

  // The first keyframe can precede the first segment, so the frames between them count too.
  #evictVideo() {
    const { keyframes } = this;
    let [frame] = keyframes;
    keyframes.splice(0, findLaterIndex(keyframes, this.#firstTime) - 1);
    while (keyframes[1]?.time < this.end - EVICTION_DELAY && this.#exceedsMaxSize(keyframes[0])) {
      keyframes.shift();
      this.#firstTime = Math.max(this.#firstTime, keyframes[0].time);
    }
    while (frame !== keyframes[0]) frame = evictFrame(frame);
    // A group of pictures that exceeds MAX_SIZE loses its oldest frames. Only a decoder that starts anew lacks them.
    if (!this.#exceedsMaxSize(frame)) return;
    while (frame.next?.next && frame.next.time < this.#firstTime) frame.next = evictFrame(frame.next);
  }
}

// Read the samples for an element's two tracks from a MediaTimeline, from any position on.

import { findMediaType } from './codecs.js';
import { LEAD_IN_DURATION, findLaterIndex } from './media_timeline.js';

// Of a picture that is decoded and not shown. It is two ticks of the video's clock.
const HIDDEN_DURATION = 2 / 90_000;
// AAC-LC, 48 kHz, stereo.
/** @type {TrackFormat} */
export const SILENCE_FORMAT = {
  codec: 'mp4a.40.2', configuration: [0x11, 0x90], width: 0, height: 0, pixel_aspect_ratio: [1, 1], sample_rate: 48_000, channel_count: 2,
};
const SILENCE = { format: SILENCE_FORMAT, data: Uint8Array.of(0x21, 0x10, 0x04, 0x60, 0x8C, 0x1C), duration: 1024 / 48_000 };
// Audio that is further from its timestamps loses a frame or gets silence. It is below the 45 ms that viewers notice.
const MAX_AUDIO_DRIFT = 0.04;

export class VideoReader {
  /** @type {Frame | null} */
  #previous = null; // A copy of the latest frame as it was read.
  #frame;
  /** @type {Frame | null} */
  #entry = null; // The keyframe at which the decoder has started, until the next.
  hasOmittedLeadIn = false; // Of a keyframe that the decoder reaches with its references.

  /** @param {Frame} keyframe */
  constructor(keyframe) {
    this.#frame = /** @type {Frame} */ ({ next: keyframe });
  }

  get format() {
    return (this.#frame.next ?? this.#frame).format;
  }

  // Up to where it has read.
  get time() {
    return this.#previous?.decode_time ?? -Infinity;
  }

  get isAtEnd() {
    return !this.#frame.next && !this.isEvicted;
  }

  // The timeline no longer has the next frame, as after a long pause.
  get isEvicted() {
    return this.#frame.isEvicted === true;
  }

  // The latest frame has turned out to last longer. A browser would take that for a break, and wait for a keyframe.
  get isInterrupted() {
    return this.#previous !== null && this.#frame.duration > 2 * this.#previous.duration && this.#frame.next !== undefined;
  }

  // The next frame, if it needs a lead-in. Only a seek keeps a browser from showing that, so reading stops before it.
  get blockingFrame() {
    const { next } = this.#frame;
    return this.#previous && next?.startsDecoder && next.lead_in ? next : undefined;
  }

  /** @param {number} endTime */
  readSamples(endTime) {
    /** @type {Sample[]} */
    const samples = [];
    while (this.#frame.next && !this.isInterrupted && !this.blockingFrame && this.#frame.next.decode_time < endTime) {
      const frame = this.#frame = this.#frame.next;
      if (frame.is_keyframe) this.#entry = frame.startsDecoder || !this.#previous ? frame : null;
      if (frame.lead_in && !this.#entry) this.hasOmittedLeadIn = true;
      samples.push(...this.#entry ? this.#adaptFrame(frame) : [frame]);
      this.#previous = { ...frame };
    }
    return samples;
  }

  /**
   * See src/media/demux/h264_entry.h. Leading pictures follow the keyframe, are earlier, and lack their references.
   * @param {Frame} frame
   * @returns {Sample[]}
   */
  #adaptFrame(frame) {
    const leadIn = this.#entry.lead_in;
    const sample = { ...frame, data: frame.entry_data ?? frame.data, is_keyframe: frame.is_keyframe && !leadIn };
    if (frame.time < this.#entry.time && !leadIn) return [];
    const leadInSamples = (frame.lead_in ?? []).map((data, index) => {
      const time = frame.decode_time - LEAD_IN_DURATION + index * HIDDEN_DURATION;
      return { data, format: frame.format, time, decode_time: time, duration: HIDDEN_DURATION, is_keyframe: index === 0 };
    });
    return [...leadInSamples, sample];
  }
}

// Browsers play audio frames back to back, whatever their timestamps, and stop where they end. So this fills each hole.
export class AudioReader {
  #timeline;
  #selector;
  /** @type {{trackId: number, frame: Frame} | null} */
  #previous = null;
  time; // Of the next sample.

  /**
   * @param {import('./media_timeline.js').MediaTimeline} timeline
   * @param {import('./audio_selector.js').AudioSelector} selector
   * @param {number} time
   */
  constructor(timeline, selector, time) {
    this.#timeline = timeline;
    this.#selector = selector;
    this.time = time;
  }

  get isAtEnd() {
    return this.time >= this.#timeline.end - SILENCE.duration / 2;
  }

  /**
   * @param {number} endTime
   * @param {number} requiredTime Up to it, silence also replaces audio that may yet arrive.
   */
  readSamples(endTime, requiredTime) {
    /** @type {Sample[]} */
    const samples = [];
    while (this.time < endTime && !this.isAtEnd) {
      const track = this.#selector.selectTrack(this.time);
      const isSuspended = this.#selector.findSuspension(this.time) !== undefined;
      const next = track && !isSuspended ? this.#findFrame(track.id) : undefined;
      if (!next && !isSuspended && this.time >= requiredTime && this.#mayArrive(track)) break;
      const maxDrift = this.#previous ? MAX_AUDIO_DRIFT : SILENCE.duration / 2;
      const isDue = next && next.time <= this.time + maxDrift && findMediaType(next.format);
      const { data, format, duration } = isDue ? next : SILENCE;
      this.#previous = isDue ? { trackId: track.id, frame: next } : null;
      samples.push({ data, format, duration, time: this.time, decode_time: this.time, is_keyframe: true });
      this.time += duration;
    }
    return samples;
  }

  /**
   * Whether a later segment can still have audio for `time`. A multiplexer sends audio up to a second after its video.
   * @param {AudioTrackState | undefined} track
   */
  #mayArrive(track) {
    if (this.#timeline.hasEnded) return false;
    if (!track) return this.#timeline.end < this.#timeline.breakTime + 1;
    return this.#selector.listTracks(Infinity).some(({ id }) => id === track.id);
  }

  /** @param {number} trackId */
  #findFrame(trackId) {
    const next = this.#previous?.trackId === trackId ? this.#previous.frame.next : undefined;
    if (next && Math.abs(next.time - this.time) < MAX_AUDIO_DRIFT) return next;
    const frames = this.#timeline.audioFrames.get(trackId);
    const frame = frames[findLaterIndex(frames, this.time - SILENCE.duration / 2)];
    return frame === this.#previous?.frame ? frame?.next : frame;
  }
}

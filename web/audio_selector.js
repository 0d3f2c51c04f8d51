// Chooses the audio track for each position of a MediaTimeline.

import { findMediaType } from './codecs.js';

// In seconds, after the first failure of the browser's audio decoder. Each further one multiplies it.
const FIRST_SUSPENSION = 0.5;
const SUSPENSION_FACTOR = 4;
// A failure this long after a suspension counts as the first again.
const RECOVERY_DURATION = 60;

/** @param {AudioTrackState} track */
function isPlayable({ is_active: isActive, is_scrambled: isScrambled, format }) {
  return isActive && !isScrambled && format !== undefined && findMediaType(format) !== undefined;
}

/**
 * Names what the browser cannot play.
 * @param {AudioTrackState} track
 */
function nameFormat({ codec, is_scrambled: isScrambled, format }) {
  if (isScrambled) return 'scrambled';
  return !format && codec.startsWith('AAC') ? `this channel layout of ${codec}` : codec;
}

export class AudioSelector {
  #timeline;
  /** @type {AudioPreference} */
  preference = {};
  #suspension = { end: -Infinity, count: 0 };

  /** @param {import('./media_timeline.js').MediaTimeline} timeline */
  constructor(timeline) {
    this.#timeline = timeline;
  }

  /** @param {number} position */
  listTracks(position) {
    return this.#timeline.findSegment(position)?.tracks.filter(isPlayable) ?? [];
  }

  /**
   * Returns the preferred track, or one in its language, or else the first.
   * @param {number} position
   * @returns {AudioTrackState | undefined}
   */
  selectTrack(position) {
    if (position < this.#suspension.end) return undefined;
    const tracks = this.listTracks(position);
    const { id, language } = this.preference;
    const sameLanguage = tracks.filter((track) => track.language === language);
    return sameLanguage.find((track) => track.id === id) ?? sameLanguage[0] ?? tracks[0];
  }

  /**
   * Whether an element needs an audio track. The first packets of a listed track may be yet to come.
   * @param {number} position
   */
  hasAudio(position) {
    return this.hasAudioAt(position) || this.hasAudioAt(Infinity);
  }

  /** @param {number} time */
  hasAudioAt(time) {
    return this.#timeline.findSegment(time)?.tracks.some((track) => isPlayable(track) || !track.is_active) ?? false;
  }

  /**
   * Returns the `audio_codec` that plays, or else the `unplayable_audio`, as in MediaDescription.
   * @param {number} position
   */
  describeAudio(position) {
    const selected = this.selectTrack(position);
    if (selected) return { audio_codec: selected.format.codec === 'mp3' ? 'MP3' : selected.codec };
    const first = this.#timeline.findSegment(position)?.tracks.find((track) => track.is_active);
    const isBriefFailure = position < this.#suspension.end && this.#suspension.count === 1;
    return first && !isBriefFailure ? { unplayable_audio: nameFormat(first) } : {};
  }

  /**
   * Replaces the audio by silence until somewhat after `position`, since the browser has failed at earlier audio.
   * @param {number} position
   */
  suspendAudio(position) {
    const count = position > this.#suspension.end + RECOVERY_DURATION ? 0 : this.#suspension.count;
    this.#suspension = { end: position + FIRST_SUSPENSION * SUSPENSION_FACTOR ** count, count: count + 1 };
  }
}

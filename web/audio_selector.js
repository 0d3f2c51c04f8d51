// Chooses the audio track for each position of a MediaTimeline.

import { findMediaType } from './codecs.js';

// In seconds. A decoder fails somewhat ahead of the position. A failure that continues lengthens its suspension by half, up to a limit.
const MIN_SUSPENSION = 0.5;
const MAX_EXTENSION = 8;
// A decoder that starts within this of a suspension reads the audio that has failed.
const SUSPENSION_MARGIN = 0.25;
// The fan is told of a longer suspension.
const MAX_BRIEF_SUSPENSION = 2.5;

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
  /** @type {{trackId: number, start: number, end: number}[]} */
  #suspensions = [];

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
    const tracks = this.listTracks(position);
    const { id, language } = this.preference;
    const sameLanguage = tracks.filter((track) => track.language === language);
    return sameLanguage.find((track) => track.id === id) ?? sameLanguage[0] ?? tracks[0];
  }

  /**
   * Returns the interval around `position` in which silence replaces the selected track, if there is one.
   * @param {number} position
   * @param {number} margin
   */
  findSuspension(position, margin = 0) {
    return this.#suspensions.find(({ trackId, start, end }) => (
      position >= start && position < end + margin && trackId === this.selectTrack(position)?.id));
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
   * Returns the `audio_codec` that is selected, or else the `unplayable_audio`, as in MediaDescription.
   * @param {number} position
   */
  describeAudio(position) {
    const selected = this.selectTrack(position);
    if (selected) {
      const suspension = this.findSuspension(position);
      const hasFailed = suspension?.end - suspension?.start > MAX_BRIEF_SUSPENSION;
      return { audio_codec: selected.format.codec === 'mp3' ? 'MP3' : selected.codec, ...hasFailed && { has_audio_failed: true } };
    }
    const first = this.#timeline.findSegment(position)?.tracks.find((track) => track.is_active);
    return first ? { unplayable_audio: nameFormat(first) } : {};
  }

  /**
   * Replaces the audio around `position` by silence, since the browser has failed there.
   * @param {number} position
   */
  suspendAudio(position) {
    this.#suspensions = this.#suspensions.filter(({ end }) => end > this.#timeline.start - SUSPENSION_MARGIN);
    const latest = this.findSuspension(position, SUSPENSION_MARGIN);
    if (latest) latest.end += Math.min(Math.max(MIN_SUSPENSION, (latest.end - latest.start) / 2), MAX_EXTENSION);
    else this.#suspensions.push({ trackId: this.selectTrack(position)?.id, start: position - SUSPENSION_MARGIN, end: position + MIN_SUSPENSION });
  }
}

// Shows captions through the text tracks of a video element, so that they follow the system's caption style and full screen.

// An element keeps its text tracks for ever, so all its players share them.
/** @type {WeakMap<HTMLVideoElement, Map<string, TextTrack>>} */
const tracksByElement = new WeakMap();

export class CaptionTracks {
  #video;
  #tracks;
  /** @type {Map<string, VTTCue>} */
  #latestCues = new Map(); // By channel, for those that this stream has used.
  /** @type {string | null} */
  #preferredChannel = null;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    if (!tracksByElement.has(video)) tracksByElement.set(video, new Map());
    this.#tracks = tracksByElement.get(video);
  }

  listTracks() {
    return [...this.#latestCues.keys()].sort().map((id) => ({ id, is_selected: this.#tracks.get(id).mode === 'showing' }));
  }

  /** @param {string | null} channel It need not have had a caption yet. */
  selectChannel(channel) {
    this.#preferredChannel = channel;
    for (const [id, track] of this.#tracks) track.mode = id === channel ? 'showing' : 'hidden';
  }

  // Call after the element has lost its source. Chromium would keep showing that moment's captions.
  clearDisplay() {
    for (const track of this.#tracks.values()) {
      if (track.mode === 'showing') for (const mode of /** @type {const} */ (['hidden', 'showing'])) track.mode = mode;
    }
  }

  /** @param {Caption} caption */
  addCaption({ channel, startTime, endTime, text, isAtTop }) {
    if (!this.#tracks.has(channel)) {
      this.#tracks.set(channel, this.#video.addTextTrack('captions', channel));
      if (channel === this.#preferredChannel) this.selectChannel(channel);
    }
    const cue = new VTTCue(startTime, endTime, text.replace(/&/g, '&amp;').replace(/</g, '&lt;'));
    if (isAtTop) cue.line = 0;
    const latest = this.#latestCues.get(channel);
    if (latest?.track && latest.text === cue.text && latest.endTime > startTime - 0.001) {
      latest.endTime = endTime;
    } else {
      this.#latestCues.set(channel, cue);
      this.#tracks.get(channel).addCue(cue);
    }
  }

  /** @param {number} endTime */
  removeCaptions(endTime) {
    for (const track of this.#tracks.values()) {
      if (track.mode === 'disabled') track.mode = 'hidden'; // By the browser's own menu. It would hide the cues.
      while (track.cues.length > 0 && track.cues[0].endTime < endTime) track.removeCue(track.cues[0]);
    }
  }
}

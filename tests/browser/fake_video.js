// A video element and a MediaSource in virtual time. The element plays whatever position it has, and a seek takes one step.

export const STEP_MS = 20;

export class FakeSourceBuffer {
  static clearCount = 0;
  updating = false;
  buffered = { length: 1, start: () => 0, end: () => Infinity };

  appendBuffer() {}

  remove(start, end) {
    if (end === Infinity) ++FakeSourceBuffer.clearCount;
  }
}

class FakeMediaSource {
  static isTypeSupported = () => true;
  readyState = 'open';

  addSourceBuffer() {
    return new FakeSourceBuffer();
  }

  setLiveSeekableRange() {}

  endOfStream() {}
}

export class FakeVideo extends EventTarget {
  #position = 0;
  #pendingEventTypes = [];
  paused = true;
  seeking = false;
  ended = false;
  readyState = 4;
  playbackRate = 1;
  duration = Infinity;
  played = { length: 0 };
  buffered = { length: 0 };

  get currentTime() {
    return this.#position;
  }

  set currentTime(position) {
    this.#position = position;
    this.seeking = true;
    this.#pendingEventTypes.push('seeking');
  }

  async play() {
    if (this.paused) this.#pendingEventTypes.push('play');
    this.paused = false;
  }

  pause() {
    if (!this.paused) this.#pendingEventTypes.push('pause');
    this.paused = true;
  }

  load() {
    this.paused = true;
  }

  removeAttribute() {}

  advanceStep() {
    if (this.#pendingEventTypes.length > 0) {
      for (const type of this.#pendingEventTypes.splice(0)) this.dispatchEvent(new Event(type));
    } else if (this.seeking) {
      this.seeking = false;
      this.dispatchEvent(new Event('seeked'));
    } else if (!this.paused) {
      this.#position += this.playbackRate * STEP_MS / 1000;
    }
  }
}

globalThis.window = { MediaSource: FakeMediaSource };
globalThis.document = new EventTarget();
globalThis.HTMLMediaElement = { HAVE_METADATA: 1, HAVE_CURRENT_DATA: 2, HAVE_FUTURE_DATA: 3 };
URL.createObjectURL = URL.revokeObjectURL = () => '';

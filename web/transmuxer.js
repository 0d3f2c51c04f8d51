// Feeds MPEG-TS with continuous timestamps to a video element, through mpegts.js.

export class Transmuxer {
  #player;
  #loader = null;
  #pendingChunks = []; // Until mpegts.js opens the loader.
  #offset = 0;

  constructor(video, handleError) {
    const attachLoader = (loader) => {
      this.#loader = loader;
      for (const chunk of this.#pendingChunks.splice(0)) this.appendMedia(chunk);
    };
    class PushLoader extends mpegts.BaseLoader {
      open() {
        this._status = mpegts.LoaderStatus.kBuffering;
        queueMicrotask(() => attachLoader(this));
      }

      abort() {
        this._status = mpegts.LoaderStatus.kComplete;
      }
    }
    mpegts.LoggingControl.enableAll = false;
    this.#player = mpegts.createPlayer(
      { type: 'mpegts', isLive: true, url: 'unused' },
      { customLoader: PushLoader, enableStashBuffer: false, lazyLoad: false, autoCleanupSourceBuffer: true,
        autoCleanupMaxBackwardDuration: 30, autoCleanupMinBackwardDuration: 15 },
    );
    this.#player.on(mpegts.Events.ERROR, (type, detail, info) => setTimeout(handleError, 0, info?.msg || detail));
    this.#player.attachMediaElement(video);
    this.#player.load();
  }

  // `media` is a Uint8Array of whole packets.
  appendMedia(media) {
    if (!this.#loader) {
      this.#pendingChunks.push(media);
    } else if (media.length > 0) {
      this.#offset += media.length;
      this.#loader.onDataArrival(media.slice().buffer, this.#offset - media.length, this.#offset);
    }
  }

  destroy() {
    this.#pendingChunks = [];
    this.#player.destroy();
  }
}

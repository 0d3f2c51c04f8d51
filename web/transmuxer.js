// Feeds MPEG-TS with continuous timestamps to a video element, through mpegts.js.

export class Transmuxer {
  #player;
  /** @type {MpegtsLoader | null} */
  #loader = null;
  /** @type {Uint8Array[]} */
  #pendingChunks = []; // Until mpegts.js opens the loader.
  #offset = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {(message: string) => void} handleError
   */
  constructor(video, handleError) {
    /** @param {MpegtsLoader} loader */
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

  /**
   * `media` is a Uint8Array of whole packets.
   * @param {Uint8Array} media
   */
  appendMedia(media) {
    if (!this.#loader) {
      this.#pendingChunks.push(media);
    } else if (media.length > 0) {
      this.#offset += media.length;
      this.#loader.onDataArrival(media.slice().buffer, this.#offset - media.length, this.#offset);
    }
  }

  /**
   * Call before media whose audio, in the packets of `pid`, has another format. mpegts.js would label the last frame of
   * the old format with the new one. It has no interface for this, so check these fields when its version changes.
   * @param {number} pid
   */
  resetAudioFormat(pid) {
    const controller = /** @type {any} */ (this.#player)._player_engine._transmuxer?._controller;
    if (!controller?._demuxer) return; // It has not yet parsed any media.
    delete controller._demuxer.pes_slice_queues_[pid];
    controller._demuxer.aac_last_incomplete_data_ = null;
    controller._demuxer.audio_init_segment_dispatched_ = false;
    controller._remuxer._audioStashedLastSample = null;
  }

  destroy() {
    this.#pendingChunks = [];
    this.#player.destroy();
  }
}

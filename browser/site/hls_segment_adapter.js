// Adapts the source's media segments to what hls.js and this browser can play.

import { findH264Pid, hideUnplayableAudio } from './hls_track_filter.js';
import { ViewerCore } from './viewer_core.js';

// It starts H.264 only at some keyframes, and fails at MPEG audio Layer II although it accepts the MIME type.
const IS_CHROMIUM = navigator.userAgent.includes('Chrome/');

export class HlsSegmentAdapter {
  #core = null;
  #replacement = null;
  hiddenCodec = ''; // Of an audio track in the latest media segment.

  // `loadModule` returns a promise of the WebAssembly module. Closed GOPs play without it.
  constructor(loadModule) {
    if (!IS_CHROMIUM) return;
    const handleEvent = ({ record }) => (this.#replacement = record);
    loadModule().then((module) => (this.#core = new ViewerCore(module, { handleEvent }))).catch(console.warn);
  }

  // Call with a new instance of hls.js.
  installLoader({ config: hlsConfig }) {
    let startsDecoder = true;
    let adaptsKeyframes = true;
    const adaptSegment = (media) => {
      this.hiddenCodec = hideUnplayableAudio(media, IS_CHROMIUM);
      const replacement = adaptsKeyframes ? this.#adaptKeyframe(media, startsDecoder) : null;
      if (startsDecoder) adaptsKeyframes = replacement !== null; // After an IDR picture, the source's bytes will do.
      hlsConfig.forceKeyFrameOnDiscontinuity = !adaptsKeyframes; // hls.js takes no recovery point for a keyframe.
      startsDecoder = false;
      return replacement ?? media;
    };
    hlsConfig.fLoader = class extends Hls.DefaultConfig.loader {
      load(context, config, callbacks) {
        const onSuccess = (response, ...rest) =>
          callbacks.onSuccess({ ...response, data: adaptSegment(new Uint8Array(response.data)).buffer }, ...rest);
        super.load(context, config, { ...callbacks, onSuccess });
      }
    };
  }

  // Returns null if `media` needs no change.
  #adaptKeyframe(media, startsDecoder) {
    const pid = findH264Pid(media);
    this.#replacement = null;
    if (pid !== undefined) this.#core?.adaptSegment(media, pid, startsDecoder);
    return this.#replacement;
  }
}

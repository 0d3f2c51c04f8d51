// Adapts the source's media segments to what hls.js and this browser can play.

import { describeTracks, findH264Pid, hideUnplayableAudio } from './hls_track_filter.js';
import { ViewerCore } from './viewer_core.js';

// It starts H.264 only at some keyframes, and fails at MPEG audio Layer II although it accepts the MIME type.
// A change between AAC and MPEG audio fails there too.
const IS_CHROMIUM = navigator.userAgent.includes('Chrome/');

export class HlsSegmentAdapter {
  #core = null;
  #replacement = null;
  hiddenCodec = ''; // Of an audio track in the latest media segment.
  restartSequenceNumber; // Of that media segment, if it follows a discontinuity.

  // `loadModule` returns a promise of the WebAssembly module. Closed GOPs play without it.
  constructor(loadModule) {
    if (!IS_CHROMIUM) return;
    const handleEvent = ({ record }) => (this.#replacement = record);
    loadModule().then((module) => (this.#core = new ViewerCore(module, { handleEvent }))).catch(console.warn);
  }

  // Call with a new instance of hls.js. It has buffers only for the tracks of its first media segment. If a
  // discontinuity brings others, it gets no more media, and `handleTrackChange` gets that media segment's number.
  installLoader({ config: hlsConfig }, handleTrackChange) {
    let firstTracks = '';
    let discontinuityCount = Infinity; // Of the last media segment that it got.
    let startsDecoder = true;
    let adaptsKeyframes = true;
    const setRestartNumber = (number) => (this.restartSequenceNumber = number);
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
        const onSuccess = (response, ...rest) => {
          const media = new Uint8Array(response.data);
          const tracks = describeTracks(media, IS_CHROMIUM);
          firstTracks ||= tracks;
          // Without a discontinuity, a new instance could search backward for a keyframe, and find the old tracks.
          const { cc, sn } = context.frag;
          const isDiscontinuity = cc > discontinuityCount;
          if (isDiscontinuity && tracks && tracks !== firstTracks) return handleTrackChange(sn);
          setRestartNumber(isDiscontinuity ? sn : undefined);
          discontinuityCount = cc;
          callbacks.onSuccess({ ...response, data: adaptSegment(media).buffer }, ...rest);
        };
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

// Adapts the source's media segments to what hls.js and this browser can play.

import { HlsAacFilter } from './hls_aac_filter.js';
import { HlsFrameJoiner } from './hls_frame_joiner.js';
import { describeTracks, findH264Pid, hideUnplayableAudio, selectProgram, startsWithKeyframe } from './hls_track_filter.js';
import { ViewerCore } from './viewer_core.js';

// It starts H.264 only at some keyframes, and fails at MPEG audio Layer II although it accepts the MIME type.
// A change between AAC and MPEG audio fails there too.
const IS_CHROMIUM = navigator.userAgent.includes('Chrome/');

export class HlsSegmentAdapter {
  #core = null;
  #replacement = null;
  hiddenCodec = ''; // Of an audio track in the latest media segment.
  restartSequenceNumber; // Of that media segment, if a new instance of hls.js can start there.

  // `loadModule` returns a promise of the WebAssembly module. Closed GOPs play without it.
  constructor(loadModule) {
    if (!IS_CHROMIUM) return;
    const handleEvent = ({ record }) => (this.#replacement = record);
    loadModule().then((module) => (this.#core = new ViewerCore(module, { handleEvent }))).catch(console.warn);
  }

  // Call with a new instance of hls.js. It has buffers only for the tracks of its first media segment. If a
  // discontinuity or a keyframe brings others, it gets no more media, and `requestRestart` gets that segment's number.
  installLoader({ config: hlsConfig }, requestRestart) {
    const joiner = new HlsFrameJoiner();
    const aacFilter = new HlsAacFilter();
    let firstTracks = '';
    let previous = null;
    let adaptsKeyframes = false; // After an IDR picture, the source's bytes will do.
    // Returns null if `media` needs a new instance.
    const adaptSegment = (media, { cc, sn }) => {
      const isDiscontinuity = cc > previous?.cc;
      const programNumber = selectProgram(media, isDiscontinuity ? undefined : previous?.programNumber);
      const tracks = describeTracks(media, IS_CHROMIUM);
      const hiddenCodec = hideUnplayableAudio(media, IS_CHROMIUM);
      const hasAacChanged = aacFilter.hideOtherConfigurations(media);
      // Elsewhere, a new instance could search backward for a keyframe, and find the old tracks.
      const canRestart = isDiscontinuity || startsWithKeyframe(media);
      const startsDecoder = !previous || isDiscontinuity || sn !== previous.sn + 1;
      // First: an adapted frame always looks complete.
      const joined = joiner.joinFrames(media, !startsDecoder, IS_CHROMIUM && !adaptsKeyframes);
      const replacement = startsDecoder || adaptsKeyframes ? this.#adaptKeyframe(joined, startsDecoder) : null;
      firstTracks ||= tracks;
      adaptsKeyframes ||= replacement !== null;
      hlsConfig.forceKeyFrameOnDiscontinuity = !adaptsKeyframes; // hls.js takes no recovery point for a keyframe.
      if (canRestart && (hasAacChanged || (tracks && tracks !== firstTracks))) return null;
      previous = { cc, sn, programNumber };
      this.hiddenCodec = hiddenCodec;
      this.restartSequenceNumber = canRestart ? sn : undefined;
      return replacement ?? joined;
    };
    hlsConfig.fLoader = class extends Hls.DefaultConfig.loader {
      load(context, config, callbacks) {
        const onSuccess = (response, ...rest) => {
          const media = adaptSegment(new Uint8Array(response.data), context.frag);
          if (media) callbacks.onSuccess({ ...response, data: media.buffer }, ...rest);
          else requestRestart(context.frag.sn);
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

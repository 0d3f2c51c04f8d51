// Adapts the source's media segments to what hls.js and this browser can play.

import { HlsAacFilter } from './hls_aac_filter.js';
import { HlsOverlapFilter, perturbAspectRatio, startsWithOpenGop } from './hls_decoder_reset.js';
import { HlsFrameJoiner } from './hls_frame_joiner.js';
import { hideStaleAudio } from './hls_stale_audio.js';
import {
  describeTracks, findH264Pid, hideUnplayableAudio, hideUnplayableVideo, selectAudioTrack, selectProgram, startsWithKeyframe,
} from './hls_track_filter.js';
import { ViewerCore } from './viewer_core.js';

// It starts H.264 only at some keyframes, and fails at MPEG audio Layer II although it accepts the MIME type.
// A change between AAC and MPEG audio fails there too.
const IS_CHROMIUM = navigator.userAgent.includes('Chrome/');

export class HlsSegmentAdapter {
  /** @type {ViewerCore | null} */
  #core = null;
  /** @type {Uint8Array | null} */
  #replacement = null;
  hiddenCodec = ''; // Of an audio track in the latest media segment.
  hiddenVideoCodec = ''; // Of that media segment, if it has no other video.
  /** @type {number | undefined} */
  restartSequenceNumber; // Of that media segment, if a new instance of hls.js can start there.
  seekSequenceNumber = 0; // The page seeks no further than the start of this media segment.

  /**
   * `loadModule` returns a promise of the WebAssembly module. Closed GOPs play without it.
   * @param {() => Promise<WebAssembly.Module>} loadModule
   */
  constructor(loadModule) {
    if (!IS_CHROMIUM) return;
    /** @param {ViewerEvent} event */
    const handleEvent = ({ record }) => (this.#replacement = record);
    loadModule().then((module) => (this.#core = new ViewerCore(module, { handleEvent }))).catch(console.warn);
  }

  /**
   * Call with a new instance of hls.js. It has buffers only for the tracks of its first media segment. If a
   * discontinuity or a keyframe brings others, it gets no more media, and `requestRestart` gets that segment's number.
   * @param {Hls} hls
   * @param {(sequenceNumber: number) => void} requestRestart
   */
  installLoader(hls, requestRestart) {
    const hlsConfig = hls.config;
    const joiner = new HlsFrameJoiner();
    const aacFilter = new HlsAacFilter();
    const overlapFilter = new HlsOverlapFilter();
    let firstTracks = '';
    /** @type {{cc: number, sn: number, videoPid: number, audioPid: number} | null} */
    let previous = null;
    let adaptsKeyframes = false; // After an IDR picture, the source's bytes will do.
    let isRatioPerturbed = false; // In the initialization segment that hls.js makes at each discontinuity.
    /**
     * Returns null if `media` needs a new instance.
     * @param {Uint8Array} media
     * @param {{cc: number, sn: number}} fragment
     */
    const adaptSegment = (media, { cc, sn }) => {
      const isDiscontinuity = cc > previous?.cc;
      const videoTrack = selectProgram(media, isDiscontinuity ? undefined : previous?.videoPid);
      const tracks = describeTracks(media, IS_CHROMIUM);
      const hiddenCodec = hideUnplayableAudio(media, IS_CHROMIUM);
      const hiddenVideoCodec = hideUnplayableVideo(media, this.hiddenVideoCodec);
      // Elsewhere, a new instance could search backward for a keyframe, and find the old tracks.
      const canRestart = isDiscontinuity || startsWithKeyframe(media);
      const audioTrack = selectAudioTrack(media, previous?.audioPid, isDiscontinuity);
      if (videoTrack.isReplacement || audioTrack.isReplacement) return null;
      if (!previous) hideStaleAudio(media, audioTrack.pid);
      const hasAacChanged = aacFilter.hideOtherConfigurations(media);
      const startsDecoder = !previous || isDiscontinuity || sn !== previous.sn + 1;
      // A seek to an open-GOP keyframe fails unless that is adapted for a starting decoder.
      const hidesSeekPoint = sn <= this.seekSequenceNumber;
      const needsAdaptation = startsDecoder || adaptsKeyframes || hidesSeekPoint;
      // The joiner removes the last frame first: an adapted frame always looks complete.
      const output = joiner.joinFrames(media, !startsDecoder, IS_CHROMIUM && !adaptsKeyframes, (frames) => {
        const replacement = needsAdaptation ? this.#adaptKeyframe(frames, startsDecoder, hidesSeekPoint) : null;
        adaptsKeyframes ||= replacement !== null;
        return replacement ?? frames;
      });
      firstTracks ||= tracks;
      hlsConfig.forceKeyFrameOnDiscontinuity = !adaptsKeyframes; // hls.js takes no recovery point for a keyframe.
      if (canRestart && (hasAacChanged || (tracks && tracks !== firstTracks))) return null;
      previous = { cc, sn, videoPid: videoTrack.pid, audioPid: audioTrack.pid };
      this.hiddenCodec = hiddenCodec;
      this.hiddenVideoCodec = hiddenVideoCodec;
      this.restartSequenceNumber = canRestart ? sn : undefined;
      if (isDiscontinuity && adaptsKeyframes) {
        // With intra refresh, a new decoder fails at some recovery points.
        if (startsWithOpenGop(output)) isRatioPerturbed = !isRatioPerturbed;
        overlapFilter.preventOverlap(output);
      }
      if (IS_CHROMIUM) overlapFilter.recordTimestamps(output, !startsDecoder);
      return output;
    };
    hls.on(Hls.Events.BUFFER_CODECS, (_, { video }) => video && isRatioPerturbed && perturbAspectRatio(video.initSegment));
    hlsConfig.fLoader = class extends /** @type {import('hls.js').FragmentLoaderConstructor} */ (Hls.DefaultConfig.loader) {
      /**
       * @param {import('hls.js').FragmentLoaderContext} context
       * @param {import('hls.js').LoaderConfiguration} config
       * @param {import('hls.js').LoaderCallbacks<import('hls.js').LoaderContext>} callbacks
       */
      load(context, config, callbacks) {
        /** @type {typeof callbacks.onSuccess} */
        const onSuccess = (response, ...rest) => {
          const fragment = /** @type {import('hls.js').MediaFragment} */ (context.frag);
          const media = adaptSegment(new Uint8Array(/** @type {ArrayBuffer} */ (response.data)), fragment);
          if (media) callbacks.onSuccess({ ...response, data: media.buffer }, ...rest);
          else requestRestart(fragment.sn);
        };
        super.load(context, config, { ...callbacks, onSuccess });
      }
    };
  }

  /**
   * Returns null if `media` needs no change.
   * @param {Uint8Array} media
   * @param {boolean} startsDecoder
   * @param {boolean} hidesSeekPoint
   */
  #adaptKeyframe(media, startsDecoder, hidesSeekPoint) {
    const pid = findH264Pid(media);
    this.#replacement = null;
    if (pid !== undefined) this.#core?.adaptSegment(media, pid, startsDecoder, hidesSeekPoint);
    return this.#replacement;
  }
}

// Plays the broadcaster's HLS address while the viewer cannot play.

import { CdnAccess, FIXED_ADDRESS_LIFETIME_S, removeCredentials } from './cdn_access.js';
import { correctMpegAudioTimestamps } from './hls_mpeg_audio.js';
import { HlsSegmentAdapter } from './hls_segment_adapter.js';
import { ListenerSet } from './listener_set.js';
import { describeStreamState, isAccessDenial } from './playback_state.js';
import { makeTimeoutSignal } from './timeout_signal.js';

const CONTROL_INTERVAL_MS = 2000;
const PLAYLIST_TIMEOUT_MS = 5000;
const PROGRESS_TIMEOUT_MS = 1000;
// Three target durations. A CDN serves its last playlist for as long as no origin has a newer one.
const MAX_PLAYLIST_AGE_MS = 6000;
// A playlist that differs from an older one than this may have stopped long ago. A hidden tab's timers can be that late.
const MAX_CHECK_AGE_MS = 8000;
// Without progress although the playlist advances.
const RESTART_TIMEOUT_MS = 20_000;
// Without progress or a download since the playlist advanced. hls.js reloads that every 2 s.
const STALL_TIMEOUT_MS = 3000;
// For this long after its first media, an element that is starting looks like one at the end of its buffer.
const DECODER_START_MS = 500;
// In seconds behind the end of the playlist.
const MAX_LAG = 12;
const HLS_CONFIG = {
  // A worker has a copy of the configuration, and would miss the changes that HlsSegmentAdapter makes.
  enableWorker: false,
  // In target durations. The maximum is above the longest playlist.
  liveSyncDurationCount: 3,
  liveMaxLatencyDurationCount: 12,
  // In seconds. Audio can end 0.7 s before its media segment, and hls.js would then load nothing after a very short one.
  maxFragLookUpTolerance: 0.75,
};
// By default, hls.js gives up on the playlist after 3 s, and omits a media segment whose connection fails (code 0).
/** @type {import('hls.js').RetryConfig} */
const ERROR_RETRY = {
  maxNumRetry: 16,
  retryDelayMs: 500,
  maxRetryDelayMs: 500,
  shouldRetry: ({ maxNumRetry }, retryCount, _, response, isRetriedByDefault) => (
    isRetriedByDefault || (response?.code === 0 && retryCount < maxNumRetry)),
};

function makeHlsConfig() {
  /** @param {'playlistLoadPolicy' | 'fragLoadPolicy'} name */
  const makePolicy = (name) => ({ default: { ...Hls.DefaultConfig[name].default, errorRetry: ERROR_RETRY } });
  return { ...HLS_CONFIG, playlistLoadPolicy: makePolicy('playlistLoadPolicy'), fragLoadPolicy: makePolicy('fragLoadPolicy') };
}

export class HlsFallback {
  #video;
  #url;
  #access;
  /** @type {Hls | null} */
  #hls = null;
  #listeners = new ListenerSet();
  #isActive = false; // The element has a source that has neither failed nor ended.
  /** @type {string[] | null} */
  #trackNames = null; // Those for which hls.js has made buffers.
  #haveTracksChanged = false; // Playback then stops at the end of the shortest buffer.
  /** @type {number | undefined} */
  #nextSequenceNumber; // Of the media segment that needs a new instance of hls.js, once this one has played its buffer.
  #lacksAudio = false; // In the latest media segment, although hls.js has a buffer for it.
  #advanceTime = -Infinity; // When the playlist first advanced during the latest stall.
  /** @type {string | undefined} */
  #playedUrl; // Of the media segment that was played last, by any instance of hls.js.
  #adapter;
  #startTime = 0;
  #pauseTime = Infinity;
  #progress = { time: -Infinity, position: 0 };
  #playlist = { text: '', changeTime: 0, hasAdvanced: false, previousFetchTime: -Infinity };
  #fetchTime = -Infinity;
  #playlistState = 'connecting'; // A state of describeStreamState, or 'playing'.
  #checkTime = -Infinity; // When a playlist or the picture last confirmed `#playlistState`.

  /**
   * @param {HTMLVideoElement} video
   * @param {string} url
   * @param {string} token
   * @param {() => Promise<WebAssembly.Module>} loadModule
   */
  constructor(video, url, token, loadModule) {
    this.#access = new CdnAccess(url, token, loadModule);
    this.#adapter = new HlsSegmentAdapter(loadModule);
    this.#video = video;
    this.#url = url;
    /**
     * @param {string} type
     * @param {() => void} listener
     */
    const addListener = (type, listener) => this.#listeners.addListener(video, type, listener);
    addListener('timeupdate', () => this.#recordProgress());
    addListener('pause', () => this.#handlePause());
    addListener('play', () => this.#handleResumption());
    addListener('waiting', () => this.#restartAtBufferEnd());
    for (const type of ['error', 'ended']) addListener(type, () => (this.#isActive = false));
    this.#controlPlayback();
  }

  /**
   * Returns a state as describePlayback does.
   * @param {(state: string) => string} refineState
   */
  describePlayback(refineState) {
    const state = refineState(this.#playlistState);
    const { hiddenCodec, hiddenVideoCodec } = this.#adapter;
    const lacksPicture = hiddenVideoCodec && !this.#trackNames?.includes('video');
    if (lacksPicture && (this.#isPlaying || this.#playlistState === 'playing')) {
      return { label: 'Unsupported', message: `This page cannot play ${hiddenVideoCodec} over HLS.`, notice: '' };
    }
    const lacksSound = hiddenCodec && !this.#trackNames?.includes('audio');
    const soundNotice = lacksSound ? `No sound. This browser cannot play ${hiddenCodec}. ` : '';
    const notice = `${soundNotice}Playing over HLS, with a longer delay.`;
    if (this.#isPlaying) return { label: 'Live', message: '', notice };
    if (state !== 'playing') return { ...describeStreamState(state), notice: '' };
    return { label: this.#isPaused ? 'Paused' : 'Buffering', message: '', notice };
  }

  destroy() {
    this.#listeners.removeListeners();
    this.#stopPlayback();
  }

  /** @param {string} token */
  setToken(token) {
    this.#access.setToken(token);
  }

  get motionState() {
    if (this.#isPlaying) return 'playing';
    return this.#isPaused ? 'paused' : 'stalled';
  }

  get #isPlaying() {
    return !this.#video.paused && performance.now() - this.#progress.time < PROGRESS_TIMEOUT_MS;
  }

  get #isPaused() {
    return this.#isActive && this.#video.paused;
  }

  // Until then, `currentTime` can be 0.
  get #hasInstancePlayed() {
    return this.#progress.time > this.#startTime;
  }

  get #hasRecentCheck() {
    return performance.now() - this.#checkTime < MAX_CHECK_AGE_MS;
  }

  // No playlist is fetched during playback, so the first one after it differs even if the stream has stopped.
  get #hasAdvancedSincePlayback() {
    return this.#playlist.previousFetchTime > this.#progress.time;
  }

  // As after an encoder's catch-up. With a long keyframe interval, a new start need not be any later.
  get #isFarBehind() {
    const details = this.#hls?.latestLevelDetails;
    if (!details?.live || !this.#hasInstancePlayed) return false;
    const { currentTime } = this.#video;
    const startPosition = details.fragmentStart + (details.startTimeOffset ?? Infinity);
    return details.edge - currentTime > MAX_LAG && startPosition > currentTime + details.targetduration;
  }

  // A restart discards the current download, which a slow link would then never complete.
  #computeRestartTime() {
    const isLoading = ['FRAG_LOADING', 'PARSING', 'PARSED'].includes(this.#hls?.inFlightFragments.main.state);
    const hasStopped = this.#hls && !isLoading && this.#hasInstancePlayed;
    if (hasStopped) return this.#advanceTime + STALL_TIMEOUT_MS;
    return Math.max(this.#startTime, this.#progress.time) + RESTART_TIMEOUT_MS;
  }

  #handlePause() {
    this.#pauseTime = performance.now();
    // With this baseline, the next check shows whether the playlist advances. That check also reports errors.
    if (this.#isActive) this.#fetchPlaylistState().catch(() => {});
  }

  // The buffer is old after a pause or the end, and so is the live edge of a playlist that does not advance.
  #handleResumption() {
    if (this.#isActive && performance.now() - this.#pauseTime <= CONTROL_INTERVAL_MS) return;
    const isAdvancing = this.#playlistState === 'playing' && this.#hasRecentCheck && this.#hasAdvancedSincePlayback;
    if (this.#isActive && isAdvancing) this.#startPlayback();
    else this.#stopPlayback();
  }

  /** @param {number} sequenceNumber */
  #requestRestart(sequenceNumber) {
    if (sequenceNumber === undefined) return;
    const hls = this.#hls;
    hls.pauseBuffering();
    setTimeout(() => {
      if (hls !== this.#hls) return;
      this.#nextSequenceNumber ??= sequenceNumber;
      this.#restartAtBufferEnd();
    }, DECODER_START_MS);
  }

  #restartAtBufferEnd() {
    const isStalled = !this.#video.paused && this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
    if (isStalled && this.#hls && this.#nextSequenceNumber !== undefined) this.#startPlayback(this.#nextSequenceNumber);
  }

  #recordProgress() {
    const { currentTime, paused, seeking } = this.#video;
    if (!paused && !seeking && currentTime > this.#progress.position) {
      this.#progress.time = performance.now();
      const fragment = this.#hls?.latestLevelDetails?.fragments.filter(({ start }) => start < currentTime).pop();
      if (fragment) this.#playedUrl = removeCredentials(fragment.url);
    }
    this.#progress.position = currentTime;
  }

  /**
   * After an outage, a new instance starts in media that has been played. It must load that, for its keyframe.
   * @param {import('hls.js').LevelDetails} details
   */
  #skipPlayedMedia({ fragments }) {
    const lastNumber = fragments.find(({ url }) => removeCredentials(url) === this.#playedUrl)?.sn ?? -1;
    this.#adapter.seekSequenceNumber = lastNumber + 1;
    if (lastNumber >= 0) this.#video.playbackRate = 0; // The element would otherwise play between the seeks.
    /**
     * @param {unknown} _
     * @param {import('hls.js').FragBufferedData} data
     */
    const seekToBufferEnd = (_, { frag }) => {
      const sn = Number(frag.sn);
      const { buffered } = this.#video;
      if (sn <= lastNumber && buffered.length > 0) this.#video.currentTime = buffered.end(buffered.length - 1);
      if (sn < lastNumber) return;
      this.#hls.off(Hls.Events.FRAG_BUFFERED, seekToBufferEnd);
      this.#video.playbackRate ||= 1;
    };
    this.#hls.on(Hls.Events.FRAG_BUFFERED, seekToBufferEnd);
  }

  // While the picture stands, the playlist tells why, and when to start again.
  async #controlPlayback() {
    for (; !this.#listeners.isRemoved; await new Promise((resolve) => setTimeout(resolve, CONTROL_INTERVAL_MS))) {
      if (this.#isPlaying) {
        this.#playlistState = 'playing';
        this.#checkTime = performance.now();
        if (this.#isFarBehind) this.#startPlayback();
        continue;
      }
      const previousState = this.#playlistState;
      const state = await this.#fetchPlaylistState().catch(() => 'no_seeder');
      if (state === 'playing' && !this.#hasAdvancedSincePlayback) continue;
      this.#playlistState = state;
      // A browser's own HLS player needs no CORS, unlike fetch.
      if (this.#playlistState === 'no_seeder' && !this.#isActive && !window.Hls?.isSupported()) this.#startPlayback();
      if (this.#playlistState !== 'playing' || this.#isPaused || this.#isPlaying) continue;
      if (this.#advanceTime < this.#progress.time) this.#advanceTime = performance.now();
      const needsRestart = this.#haveTracksChanged || this.#lacksAudio || performance.now() > this.#computeRestartTime();
      if (!this.#isActive || previousState !== 'playing' || needsRestart) this.#startPlayback();
    }
  }

  async #fetchPlaylistState() {
    // A browser remembers a failed import by its URL.
    if (!window.Hls) await import(`./hls.light.min.js#${performance.now()}`);
    const signal = makeTimeoutSignal(PLAYLIST_TIMEOUT_MS);
    const { response, denial } = await this.#access.fetchPlaylist({ cache: 'no-store', signal });
    if (isAccessDenial(denial)) return denial;
    if (response.status === 503) return this.#progress.time > 0 ? 'source_stopped' : 'no_playlist';
    if (!response.ok) return 'playlist_refused';
    const text = removeCredentials(await response.text());
    if (text !== this.#playlist.text) {
      this.#playlist = {
        text, changeTime: performance.now(), hasAdvanced: this.#hasRecentCheck, previousFetchTime: this.#fetchTime,
      };
    }
    this.#checkTime = this.#fetchTime = performance.now();
    if (text.includes('#EXT-X-ENDLIST')) return 'ended';
    if (performance.now() - this.#playlist.changeTime > MAX_PLAYLIST_AGE_MS) return 'source_stopped';
    return this.#playlist.hasAdvanced ? 'playing' : 'connecting';
  }

  /**
   * It starts at the media segment `sequenceNumber` if the playlist has that.
   * @param {number} [sequenceNumber]
   */
  #startPlayback(sequenceNumber) {
    if (!window.Hls || this.#listeners.isRemoved) return;
    this.#hls?.destroy();
    this.#isActive = true;
    this.#startTime = performance.now();
    this.#pauseTime = Infinity;
    this.#trackNames = null;
    this.#haveTracksChanged = this.#lacksAudio = false;
    this.#nextSequenceNumber = undefined;
    if (Hls.isSupported()) {
      this.#hls = new Hls({
        ...makeHlsConfig(), xhrSetup: (request, url) => request.open('GET', this.#access.authorizeUrl(url)),
      });
      correctMpegAudioTimestamps(this.#hls);
      this.#adapter.installLoader(this.#hls, (number) => this.#requestRestart(number));
      this.#hls.on(Hls.Events.MANIFEST_LOADED, (_, { levels: [{ details }] }) => {
        const fragment = details?.fragments.find(({ sn }) => sn === sequenceNumber);
        if (fragment) details.startTimeOffset = fragment.start;
        // If its audio begins late, hls.js would otherwise load the previous media segment, which has the old tracks.
        this.#hls.config.startOnSegmentBoundary = Boolean(fragment);
        if (details) this.#skipPlayedMedia(details);
      });
      this.#hls.on(Hls.Events.BUFFER_CODECS, (_, tracks) => {
        const names = /** @type {const} */ (['audio', 'video']).filter((name) => tracks[name]);
        this.#trackNames ??= names;
        this.#haveTracksChanged ||= names.join() !== this.#trackNames.join(); // A track of the PMT can lack media.
        if (this.#haveTracksChanged) this.#requestRestart(this.#adapter.restartSequenceNumber);
      });
      this.#hls.on(Hls.Events.FRAG_PARSED, (_, { frag }) => {
        this.#lacksAudio = this.#trackNames?.includes('audio') && !frag.elementaryStreams.audio;
      });
      this.#hls.on(Hls.Events.ERROR, (_, error) => (this.#isActive &&= !error.fatal));
      this.#hls.loadSource(this.#url);
      this.#hls.attachMedia(this.#video);
    } else {
      this.#video.src = this.#access.authorizeUrl(this.#url, FIXED_ADDRESS_LIFETIME_S);
    }
    // If the browser refuses to start by itself, its controls show a play button.
    this.#video.play().catch(({ name }) => name === 'NotAllowedError' && (this.#pauseTime = performance.now()));
  }

  #stopPlayback() {
    this.#hls?.destroy();
    this.#hls = null;
    this.#isActive = false;
    this.#video.removeAttribute('src');
    this.#video.pause();
    this.#video.load();
  }
}

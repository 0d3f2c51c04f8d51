// The embedding API. docs/embedding.md and ../package/braidcast.d.ts describe it.

import { listSupportedCodecs } from './codecs.js';
import { GapAccumulator } from './gap_accumulator.js';
import { HlsFallback } from './hls_fallback.js';
import { ListenerSet } from './listener_set.js';
import { LivePlayer } from './live_player.js';
import { ModuleLoader } from './module_loader.js';
import { OutageMonitor } from './outage_monitor.js';
import { describePlayback, describeStreamState, findAccessDenial } from './playback_state.js';
import { describePolicyViolation } from './policy_violation.js';
import { parseRecord } from './segment_record.js';
import { SourceSelector } from './source_selector.js';
import { TokenKeeper, findTokenClaims } from './token_keeper.js';

/** @typedef {import('../package/braidcast').PlayerApi} PlayerApi */
/** @typedef {import('../package/braidcast').PlayerStatus} PlayerStatus */
/** @typedef {import('../package/braidcast').PlayerTracks} PlayerTracks */

const STATUS_INTERVAL_MS = 200;
// What a request that the page's policy has blocked looks like.
const BLOCKED_LABELS = ['No connection', 'Disconnected', 'Buffering', 'Cannot decode'];
const STREAM_EVENT_TYPES = ['status', 'preroll', 'played', 'skipped', 'gap', 'ended'];
const MODULE_RETRY_DELAY_MS = 2000;
// After its presentation time, for a segment that has waited for this thread.
const MAX_LATENESS_MS = 300;

function waitForModuleRetry() {
  return new Promise((resolve) => setTimeout(resolve, MODULE_RETRY_DELAY_MS * (1 + Math.random())));
}

/** @param {string} message */
function describeError(message) {
  const denial = findAccessDenial(message);
  return denial ? describeStreamState(denial) : { label: 'Disconnected', message: `The player has stopped: ${message}.` };
}

/** @implements {PlayerApi} */
export class BraidcastPlayer extends EventTarget {
  #video;
  #lastFrame;
  /** @type {ViewerOptions} */
  #options;
  /** @type {Worker | null} */
  #worker = null;
  #switchCount = 0; // Of those that the worker was told of.
  #sourceSelector = new SourceSelector(performance.now());
  /** @type {LivePlayer | null} */
  #livePlayer = null;
  /** @type {HlsFallback | null} */
  #fallback = null; // If there is one, it feeds `#livePlayer`, and the viewer does not.
  /** @type {Statistics} */
  #status = { state: 'connecting', senders: [] };
  /** @type {PlaybackDescription | null} */
  #finalDescription = null; // Replaces that of the viewer, which is not running.
  #hasPlayed = false; // A segment of the present stream.
  #playedCountSinceDrop = Infinity; // A segment is dropped if it has waited too long for this thread.
  #gaps = new GapAccumulator();
  #statusTimer;
  #outageMonitor;
  #listeners = new ListenerSet();
  #moduleLoader = new ModuleLoader();
  #tokens;
  #viewerToken = ''; // It differs from the token in use while only the CDN has accepted that.
  #queuedRenewalCount = 0; // Calls of renewToken that wait for the module.
  /** @type {string | undefined} */
  #deferredStream; // The argument of a switchStream that needs the pending token.
  #isStreamAutomatic;
  /** @type {AudioPreference} */
  #audioPreference;
  /** @type {string | null} */
  #captionChannel = null;
  #reportedTracks = '';
  /** @type {StreamEntry[]} */
  streams = [];
  /** @type {string | undefined} */
  #policyViolation; // The first since the picture last moved.

  /**
   * @param {HTMLVideoElement} video
   * @param {import('../package/braidcast').PlayerOptions} options
   */
  constructor(video, { token, config, stream, transport, omitsDigests = false, configUrl, fetchToken, audioLanguage,
                       lastFrame = document.createElement('canvas') }) {
    super();
    if (config?.version !== 1) throw new Error(`config.version is ${config?.version}; expected 1, from "braidcast page-config"`);
    if (video?.localName !== 'video') throw new TypeError(`video is ${video}; expected a video element`);
    if (typeof token !== 'string') throw new TypeError(`token has the type ${typeof token}; expected string`);
    this.#audioPreference = { language: audioLanguage };
    this.#tokens = new TokenKeeper(token, fetchToken, {
      handleToken: (nextToken) => this.#mayRenewAutomatically && this.renewToken(nextToken),
      handleError: (error) => this.#dispatchDetail('renewal', { error }),
    });
    this.#statusTimer = setInterval(() => this.#reportStatus(), STATUS_INTERVAL_MS);
    this.#video = video;
    this.#isStreamAutomatic = stream === undefined;
    this.#lastFrame = lastFrame;
    const hasWebTransport = 'WebTransport' in window && transport !== 'websocket';
    this.#options = { ...config, stream, omitsDigests, codecs: listSupportedCodecs(), hasWebTransport };
    this.#outageMonitor = new OutageMonitor(config, configUrl, (changedConfig) => this.#applyConfig(changedConfig));
    this.#listeners.addListener(document, 'securitypolicyviolation', (event) => {
      this.#policyViolation ??= describePolicyViolation(event, this.#options);
    });
    if ((this.#options.hasWebTransport || config.websocket_urls?.length) && this.#options.codecs.length > 0) {
      this.#startViewer();
    } else if (config.hls_url) {
      this.#sourceSelector.selectHls();
    } else {
      const message = isSecureContext ? 'This browser cannot play the stream. Update it, or use another device.'
        : 'This page must be opened with https://.';
      this.#status.state = 'unsupported';
      this.#finalDescription = { label: 'Unsupported', message };
    }
    this.#attachSource();
    if (fetchToken) this.#preloadModule();
  }

  destroy() {
    clearInterval(this.#statusTimer);
    this.#listeners.removeListeners();
    this.#stopViewer();
    this.#detachSource();
  }

  get token() {
    return this.#tokens.token;
  }

  /** @returns {PlayerTracks} */
  get tracks() {
    return { audio: this.#livePlayer?.audioTracks ?? [], captions: this.#livePlayer?.captionTracks.listTracks() ?? [] };
  }

  /** @param {number} id */
  selectAudioTrack(id) {
    const { audio } = this.tracks;
    const track = audio.find((each) => each.id === id);
    if (!track) throw new RangeError(`id is ${id}; expected one of [${audio.map((each) => each.id).join(', ')}]`);
    this.#livePlayer.setAudioPreference(this.#audioPreference = { id, language: track.language });
  }

  /** @param {string | null} id */
  selectCaptionTrack(id) {
    if (id !== null && !/^CC[1-4]$/.test(id)) throw new RangeError(`id is ${id}; expected CC1 to CC4, or null`);
    this.#captionChannel = id;
    this.#livePlayer?.captionTracks.selectChannel(id);
  }

  /** @param {number} durationS */
  seekBehindLive(durationS) {
    if (!(durationS >= 0)) throw new RangeError(`durationS is ${durationS}; expected a number from 0`);
    this.#livePlayer?.seekBehindLive(durationS);
  }

  returnToLive() {
    if (this.#isDestroyed) return;
    if (this.#livePlayer) this.#livePlayer.startsPaused = false;
    if (this.#livePlayer?.isReplaying || this.#video.paused) this.seekBehindLive(0);
    if (this.#video.paused && this.#video.readyState > 0) this.#video.play().catch(() => {});
  }

  pausePlayback() {
    this.#livePlayer?.pausePlayback();
  }

  /** @param {string} name */
  switchStream(name) {
    const needsNextToken = this.#isRenewing && this.#status.state !== 'failed' && !this.#coversStream(this.token, name);
    this.#deferredStream = needsNextToken ? name : undefined;
    if (needsNextToken) return;
    this.#isStreamAutomatic = false;
    this.#selectStream(name);
  }

  /** @param {string} token */
  renewToken(token) {
    ++this.#queuedRenewalCount;
    this.#moduleLoader.loadModule().finally(() => --this.#queuedRenewalCount)
      .then((module) => this.#beginRenewal(module, `${token}`))
      .catch(({ message }) => this.#reportRenewal(message));
  }

  get #isDestroyed() {
    return this.#listeners.isRemoved;
  }

  get #isRenewing() {
    return this.#queuedRenewalCount > 0 || this.#tokens.nextToken !== undefined;
  }

  // A renewal restarts a stopped viewer. After a stop by the viewer limit, that would displace the fan's current viewer.
  get #mayRenewAutomatically() {
    return !this.#isDestroyed && (this.#status.state !== 'failed' || this.#tokens.hasExpired);
  }

  /**
   * Returns false until the module has loaded.
   * @param {string} token
   * @param {string} name
   */
  #coversStream(token, name) {
    const { module } = this.#moduleLoader;
    return Boolean(module && findTokenClaims(module, token, name));
  }

  /** @param {string | undefined} name */
  #resetStream(name) {
    this.#options.stream = name;
    this.#detachSource();
    this.#hasPlayed = false;
    this.#playedCountSinceDrop = Infinity;
    this.#gaps = new GapAccumulator();
  }

  /** @param {string} name */
  #selectStream(name) {
    if (name === this.#options.stream || this.#isDestroyed) return;
    this.#resetStream(name);
    const hasStaleToken = this.#worker && !this.#coversStream(this.#viewerToken, name) && this.#coversStream(this.token, name);
    if (hasStaleToken) this.#stopViewer();
    if (hasStaleToken || this.#status.state === 'failed') this.#startViewer();
    else if (this.#postCommand('switchStream', name)) ++this.#switchCount;
    if (this.#worker) this.#status.state = 'connecting';
    this.#attachSource();
  }

  // The expiry of a token is read with it, and HLS may not need it.
  async #preloadModule() {
    while (!this.#isDestroyed) {
      const result = await this.#moduleLoader.loadModule().catch((/** @type {Error} */ error) => error);
      if (this.#moduleLoader.module || result instanceof WebAssembly.CompileError) return;
      await waitForModuleRetry();
    }
  }

  /**
   * Throws if `token` cannot replace the one in use. A player that has stopped accepts other keys, and chooses its stream anew.
   * @param {WebAssembly.Module} module
   * @param {string} token
   */
  #beginRenewal(module, token) {
    if (this.#isDestroyed) return;
    const hasStopped = this.#status.state === 'failed';
    const { stream = this.#hasPlayed ? '' : undefined } = this.#options;
    const needsOtherStream = hasStopped && this.#isStreamAutomatic && !findTokenClaims(module, token, stream);
    if (this.#status.state === 'unsupported') throw new Error('this browser cannot play the stream');
    this.#tokens.beginRenewal(module, token, { stream: needsOtherStream ? undefined : stream, allowsOtherKeys: hasStopped });
    if (needsOtherStream) this.#resetStream(undefined);
    if (hasStopped) this.#startViewer(token);
    else this.#postCommand('renewToken', token);
    this.#attachSource();
    this.#fallback?.verifyToken(token);
  }

  /**
   * Call with the verdict of a seeder or of the CDN. The first one counts.
   * @param {string} token
   * @param {string} error
   */
  #finishRenewal(token, error) {
    if (token !== this.#tokens.nextToken) return;
    const needsStream = !error && this.#options.stream === undefined && this.#tokens.gainsDefaultStream;
    this.#tokens.finishRenewal(!error);
    this.#fallback?.verifyToken(undefined);
    if (!error) this.#fallback?.setToken(token);
    if (needsStream) this.#selectStream(''); // The viewer has been waiting for a named one.
    this.#reportRenewal(error);
  }

  /**
   * Cancels a deferred switch that needs a refused token.
   * @param {string} error
   */
  #reportRenewal(error) {
    const name = this.#deferredStream;
    this.#deferredStream = undefined;
    if (name !== undefined && (!error || this.#isRenewing || this.#coversStream(this.token, name))) this.switchStream(name);
    this.#dispatchDetail('renewal', { error });
  }

  /** @param {PageConfig} config */
  #applyConfig(config) {
    const { seeders, websocket_urls, certificates, hls_url } = config;
    Object.assign(this.#options, { seeders, websocket_urls, certificates, hls_url });
    this.#postCommand('applyConfig', config);
  }

  /**
   * Returns false if no viewer runs. One that starts later gets the latest options.
   * @param {string} name See worker.js.
   * @param {unknown} [argument]
   */
  #postCommand(name, argument) {
    if (!this.#options.module) return false;
    this.#worker.postMessage([name, argument]);
    return true;
  }

  /** @param {string} token */
  async #startViewer(token = this.#tokens.token) {
    this.#viewerToken = token;
    const worker = this.#worker = new Worker(new URL('./worker.js', import.meta.url));
    worker.onmessage = ({ data }) => this.#handleEvent(data);
    worker.onerror = ({ message }) => this.#handleError(message ?? 'worker.js did not load');
    this.#status = { state: 'connecting', senders: [] };
    this.#finalDescription = null;
    this.#switchCount = 0;
    while (worker === this.#worker) {
      const result = await this.#moduleLoader.loadModule().catch((/** @type {Error} */ error) => error);
      if (worker !== this.#worker) return;
      if (result instanceof WebAssembly.CompileError) return this.#handleError(result.message);
      if (!(result instanceof Error)) {
        this.#finalDescription = null;
        this.#options.module = result;
        this.#postCommand('startViewer', { ...this.#options, token });
        if (this.#tokens.nextToken) this.#postCommand('renewToken', this.#tokens.nextToken);
        return;
      }
      this.#finalDescription = { label: 'Disconnected', message: `The player did not load: ${result.message}. Retrying.` };
      await waitForModuleRetry();
    }
  }

  #stopViewer() {
    if (!this.#worker) return;
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.postMessage(['stopViewer']);
    this.#worker = this.#options.module = null;
  }

  /** @param {ViewerEvent} event */
  #handleEvent({ type, record, postTime, token, requiredSegmentCount = 0, switchCount = this.#switchCount, ...detail }) {
    if (switchCount !== this.#switchCount && STREAM_EVENT_TYPES.includes(type)) return;
    const creationTime = performance.now() - (Date.now() - postTime);
    switch (type) {
      case 'status':
        this.#status = /** @type {Statistics} */ (detail);
        return;
      case 'violation':
        this.#policyViolation ??= detail.message;
        return;
      case 'preroll':
        return this.#appendPreroll(parseRecord(record, creationTime));
      case 'gap':
        if (this.#hasPlayed || !this.#fallback) this.#gaps.addGap(detail.min_duration_ms, detail.max_duration_ms ?? Infinity);
        return;
      case 'played':
        return this.#playSegment(parseRecord(record, creationTime), requiredSegmentCount, detail);
      case 'error':
        return this.#handleError(detail.message);
      case 'renewal':
        if (!detail.error) this.#viewerToken = token;
        return this.#finishRenewal(token, detail.error);
      case 'skipped':
        this.#sourceSelector.recordSkip();
        break;
      case 'ended':
        // Its last segments may have been skipped, and a final playlist must not supply them later.
        if (this.#hasPlayed && !this.#fallback) this.#livePlayer?.endMedia();
        break;
      case 'streams':
        this.streams = detail.streams;
        this.#selectFirstStream(this.streams.filter((stream) => stream.is_live).map(({ name }) => name));
    }
    if (!this.#fallback || !STREAM_EVENT_TYPES.includes(type)) this.#dispatchDetail(type, detail);
  }

  /** @param {string[]} liveNames */
  #selectFirstStream(liveNames) {
    // A stream that was listed as live can have stopped before its first segment.
    const hasPlayed = this.#hasPlayed || this.#livePlayer?.media.hasSegment;
    const isUnselected = this.#isStreamAutomatic && !hasPlayed && !liveNames.includes(this.#options.stream ?? '');
    if (isUnselected && liveNames.length > 0) this.#selectStream(liveNames[0]);
  }

  /** @param {Segment} segment */
  #appendPreroll(segment) {
    if (!this.#fallback && this.#livePlayer?.repeatsPreviousSource(segment) === false) this.#livePlayer.appendSegment({ ...segment, isPreroll: true });
  }

  /**
   * @param {Segment} segment
   * @param {number} requiredSegmentCount Of those just before it, for decoding.
   * @param {object} detail
   */
  #playSegment(segment, requiredSegmentCount, detail) {
    const isLate = performance.now() > segment.presentationTime + MAX_LATENESS_MS;
    const repeatsHls = Boolean(this.#fallback) && this.#livePlayer.overlapsMedia(segment);
    this.#sourceSelector.recordPlay(performance.now(), requiredSegmentCount === 0 && !isLate, this.#fallback?.motionState, repeatsHls);
    this.#attachSource();
    // A viewer that takes over continues at its first keyframe after the media so far.
    const player = this.#livePlayer;
    if (this.#fallback || player.repeatsPreviousSource(segment) || (player.hasNewSource && requiredSegmentCount > 0)) {
      if (this.#hasPlayed) this.#gaps.addDroppedSegment(segment);
      if (this.#fallback || !segment.is_end) return;
      player.endMedia();
      const gap = this.#gaps.takeGap(segment.number + 1);
      return gap && this.#dispatchDetail('gap', gap);
    }
    if (isLate || requiredSegmentCount > this.#playedCountSinceDrop) {
      this.#playedCountSinceDrop = 0;
      this.#gaps.addDroppedSegment(segment);
      const reason = isLate ? 'late' : 'no_keyframe';
      this.#postCommand('reportDroppedSegment', { durationMs: segment.duration_ms, reason });
      return this.#dispatchDetail('skipped', { segment: segment.number, reason, duration_ms: segment.duration_ms });
    }
    if (this.#playedCountSinceDrop === 0) Object.assign(segment, { is_break: true, continues_video: false, video_frames_before_break: [] });
    this.#playedCountSinceDrop += 1;
    this.#hasPlayed = true;
    const gap = this.#gaps.takeGap(segment.number);
    this.#livePlayer.appendSegment(segment);
    if (gap) this.#dispatchDetail('gap', gap);
    this.#dispatchDetail('played', detail);
  }

  /** @param {string} message */
  #handleError(message) {
    const description = describeError(message);
    this.#stopViewer();
    if (this.#options.hls_url && description.label !== 'No access') {
      this.#sourceSelector.selectHls();
      this.#attachSource();
      return this.#dispatchDetail('log', { message });
    }
    if (this.#hasPlayed) this.#gaps.addGap(0, Infinity); // For a viewer that a new token starts.
    const newestToken = this.#tokens.nextToken ?? this.#tokens.token;
    if (description.label === 'No access' && newestToken !== this.#viewerToken) {
      if (!this.#fallback) this.#livePlayer.changeSource();
      return void this.#startViewer(newestToken);
    }
    this.#detachSource();
    this.#tokens.hasExpired ||= findAccessDenial(message) === 'expired_token';
    this.#sourceSelector = new SourceSelector(performance.now());
    this.#status = { state: 'failed', senders: [] };
    this.#finalDescription = description;
    this.#finishRenewal(newestToken, message);
    this.#dispatchDetail('error', { message });
  }

  /**
   * @param {string} type
   * @param {object} detail
   */
  #dispatchDetail(type, detail) {
    if (!this.#isDestroyed) this.dispatchEvent(new CustomEvent(type, { detail }));
  }

  #reportStatus() {
    this.#sourceSelector.updateStatus(performance.now(), this.#status, this.#options.hls_url && !this.#livePlayer?.isPaused);
    this.#attachSource();
    const status = this.#fallback ? { state: 'hls', transport: 'hls', senders: /** @type {SenderStatistics[]} */ ([]) } : this.#status;
    const player = this.#livePlayer;
    this.#dispatchDetail('status', {
      ...status,
      stream: this.#options.stream ?? '',
      notice: '',
      ...this.#describeStatus(),
      delay_s: player?.delay ?? null,
      is_replaying: player?.isReplaying ?? false,
      behind_live_s: player?.timeBehindLive ?? 0,
      replay_duration_s: player?.replayDuration ?? 0,
    });
    const tracksText = JSON.stringify(this.tracks);
    if (tracksText !== this.#reportedTracks) this.#dispatchDetail('tracks', this.tracks);
    this.#reportedTracks = tracksText;
    const programTimeMs = player?.isPlaying ? player.programTimeMs : null;
    if (programTimeMs !== null) this.#dispatchDetail('programtime', { program_time_ms: programTimeMs, position_s: this.#video.currentTime });
    const streamTimeMs = programTimeMs && programTimeMs + 1000 * (player.delay ?? player.timeBehindLive);
    if (this.#mayRenewAutomatically) this.#tokens.checkExpiry(this.#moduleLoader.module, streamTimeMs, Boolean(this.#fallback?.hasTokenExpired));
  }

  /** @returns {PlaybackDescription} */
  #describeStatus() {
    /** @param {string} state */
    const refineState = (state) => this.#outageMonitor.refineState(state, !this.#fallback);
    const description = this.#fallback?.describePlayback(refineState) ?? this.#finalDescription ??
      describePlayback({ ...this.#status, state: refineState(this.#status.state) }, this.#livePlayer);
    if (description.label === 'Live') this.#policyViolation = undefined;
    const isBlocked = this.#policyViolation && BLOCKED_LABELS.includes(description.label);
    return isBlocked ? { label: 'Blocked', message: this.#policyViolation } : description;
  }

  // Lets the selected source feed the player, which keeps its media.
  #attachSource() {
    const usesHls = this.#sourceSelector.source === 'hls';
    if (this.#isDestroyed || !(usesHls || this.#worker)) return;
    if (!this.#livePlayer) this.#startLivePlayer();
    if (this.#fallback) this.#fallback.isSuspended = this.#sourceSelector.isHlsSuspended;
    if (usesHls === Boolean(this.#fallback)) return;
    this.#livePlayer.changeSource();
    this.#fallback?.destroy();
    this.#fallback = usesHls ? this.#createFallback() : null;
    this.#fallback?.verifyToken(this.#tokens.nextToken);
  }

  #createFallback() {
    const { hls_url: defaultUrl, stream } = this.#options;
    const options = { defaultUrl, stream, token: this.token, loadModule: () => this.#moduleLoader.loadModule() };
    return new HlsFallback(this.#video, this.#livePlayer, options, {
      handleStreams: (liveNames) => this.#selectFirstStream(liveNames),
      handleRenewal: async (token, error) => this.#finishRenewal(token, error || (await this.#tokens.hasNextTokenExpired() ? 'the new token has expired' : '')),
      releaseElement: () => {
        this.#livePlayer.destroy(true);
        this.#startLivePlayer();
      },
    });
  }

  #startLivePlayer() {
    this.#livePlayer = new LivePlayer(this.#video, {
      lastFrame: this.#lastFrame,
      handleStall: (duration) => this.#fallback || this.#postCommand('reportStall', 1000 * duration),
      handleJump: (position, duration) => this.#dispatchDetail('jump', { position_s: position, duration_ms: Math.round(1000 * duration) }),
      handleCue: ({ time, ...cue }, programTimeMs) => this.#dispatchDetail('scte35', { ...cue, position_s: time, program_time_ms: programTimeMs }),
    });
    this.#livePlayer.setAudioPreference(this.#audioPreference);
    this.#livePlayer.captionTracks.selectChannel(this.#captionChannel);
  }

  #detachSource() {
    this.#livePlayer?.destroy();
    this.#fallback?.destroy();
    this.#livePlayer = this.#fallback = null;
  }
}

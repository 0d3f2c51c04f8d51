// The embedding API. docs/browser.md describes it.

import { listSupportedCodecs } from './codecs.js';
import { HlsFallback } from './hls_fallback.js';
import { LivePlayer } from './live_player.js';
import './mpegts.js';
import { OutageMonitor } from './outage_monitor.js';
import { describePlayback, describeStreamState, findAccessDenial } from './playback_state.js';
import { describePolicyViolation } from './policy_violation.js';
import { parseRecord } from './segment_record.js';

const STATUS_INTERVAL_MS = 200;
// A network that blocks UDP, or whose MTU is too small for media packets, gives no error. A lossy one starts sooner.
const FALLBACK_TIMEOUT_MS = 8000;
// 'starting' counts only until media arrives, since it then lasts until a keyframe.
const FALLBACK_STATES = ['connecting', 'no_seeder', 'skipping', 'delay_too_short'];
// What a request that the page's policy has blocked looks like.
const BLOCKED_LABELS = ['No connection', 'Disconnected', 'Buffering', 'Cannot decode'];
const MODULE_RETRY_DELAY_MS = 2000;
// The worker releases a segment 200 ms before its deadline, and the element's buffer lasts 300 ms beyond that.
const MAX_EVENT_DELAY_MS = 500;

// Streaming compilation would depend on the web server's media type for this file.
async function compileModule() {
  const response = await fetch(new URL('viewer.wasm', import.meta.url));
  if (!response.ok) throw new Error(`viewer.wasm has HTTP status ${response.status}`);
  return WebAssembly.compile(await response.arrayBuffer());
}

/** @param {string} message */
function describeError(message) {
  const denial = findAccessDenial(message);
  return denial ? describeStreamState(denial) : { label: 'Disconnected', message: `The player has stopped: ${message}.` };
}

export class BraidcastPlayer extends EventTarget {
  #video;
  /** @type {ViewerOptions} */
  #options;
  /** @type {Worker | null} */
  #worker = null;
  /** @type {LivePlayer | null} */
  #livePlayer = null;
  /** @type {HlsFallback | null} */
  #fallback = null;
  /** @type {Statistics} */
  #status = { state: 'connecting', senders: [] };
  /** @type {PlaybackDescription | null} */
  #finalDescription = null; // Replaces that of the viewer, which is not running.
  #lastSegment = 0;
  #hasReceivedMedia = false;
  #playedCountSinceDrop = Infinity; // A segment is dropped if it has waited too long for this thread.
  /** @type {{ minDurationMs: number, maxDurationMs: number } | null} */
  #gap = null; // The bounds of the media that is missing since the last played segment.
  #fallbackTime = performance.now() + FALLBACK_TIMEOUT_MS;
  #statusTimer;
  #outageMonitor;
  #listeners = new AbortController();
  /** @type {string | undefined} */
  #policyViolation; // The first since the picture last moved.

  /**
   * `config` is the output of `braidcast page-config`, and `configUrl` where to read it again during an outage.
   * `lastFrame` is an optional canvas that covers `video`.
   * @param {HTMLVideoElement} video
   * @param {{token: string, config: PageConfig, configUrl?: string, lastFrame?: HTMLCanvasElement}} options
   */
  constructor(video, { token, config, configUrl, lastFrame = document.createElement('canvas') }) {
    super();
    if (config?.version !== 1) throw new Error(`config.version is ${config?.version}; expected 1, from "braidcast page-config"`);
    this.#statusTimer = setInterval(() => this.#reportStatus(), STATUS_INTERVAL_MS);
    this.#video = video;
    this.#options = { ...config, token, codecs: listSupportedCodecs() };
    this.#outageMonitor = new OutageMonitor(config, configUrl, (changedConfig) => this.#applyConfig(changedConfig));
    document.addEventListener('securitypolicyviolation', (event) => {
      this.#policyViolation ??= describePolicyViolation(event, this.#options);
    }, { signal: this.#listeners.signal });
    if (window.WebTransport && this.#options.codecs.length > 0) {
      this.#livePlayer = new LivePlayer(video, lastFrame);
      this.#worker = new Worker(new URL('worker.js', import.meta.url));
      this.#worker.onmessage = ({ data }) => this.#handleEvent(data);
      this.#worker.onerror = ({ message }) => this.#handleEvent({ type: 'error', message: message ?? 'worker.js did not load' });
      this.#startViewer();
    } else if (config.hls_url) {
      this.#startFallback();
    } else {
      const message = isSecureContext ? 'This browser cannot play the stream. Use a current Chrome, Edge or Firefox.'
        : 'This page must be opened with https://.';
      this.#status.state = 'unsupported';
      this.#finalDescription = { label: 'Unsupported', message };
    }
  }

  destroy() {
    clearInterval(this.#statusTimer);
    this.#listeners.abort();
    this.#stopWorker();
    this.#fallback?.destroy();
  }

  /** @param {PageConfig} config */
  #applyConfig({ seeders, certificates, hls_url: hlsUrl }) {
    Object.assign(this.#options, { seeders, certificates, hls_url: hlsUrl });
    if (this.#options.module) this.#worker?.postMessage(this.#options);
  }

  async #startViewer() {
    while (this.#worker) {
      try {
        this.#options.module = await compileModule();
        if (this.#worker) this.#finalDescription = null;
        return this.#worker?.postMessage(this.#options);
      } catch (error) {
        if (error instanceof WebAssembly.CompileError) return this.#worker?.onerror(new ErrorEvent('error', error));
        this.#finalDescription = { label: 'Disconnected', message: `The player did not load: ${error.message}. Retrying.` };
        await new Promise((resolve) => setTimeout(resolve, MODULE_RETRY_DELAY_MS * (1 + Math.random())));
      }
    }
  }

  /**
   * @param {ViewerEvent} event
   * @returns {void}
   */
  #handleEvent({ type, record, postTime, requiredSegmentCount = 0, ...detail }) {
    if (type === 'status') {
      this.#status = /** @type {Statistics} */ (detail);
      this.#hasReceivedMedia ||= detail.senders.some((sender) => sender.receive_rate_kbps > 0);
      return;
    }
    if (type === 'violation') {
      this.#policyViolation ??= detail.message;
      return;
    }
    if (type === 'preview') {
      if (this.#lastSegment === 0) this.#livePlayer.showPreview(parseRecord(record));
      return;
    }
    if (type === 'gap') return this.#addGap(detail.min_duration_ms, detail.max_duration_ms ?? Infinity);
    if (type === 'played') {
      const segment = parseRecord(record);
      const isLate = Date.now() - postTime > MAX_EVENT_DELAY_MS;
      if (isLate || requiredSegmentCount > this.#playedCountSinceDrop) {
        this.#playedCountSinceDrop = 0;
        this.#addGap(segment.duration_ms, segment.duration_ms + 1); // `duration_ms` is rounded down.
        const reason = isLate ? 'late' : 'no_keyframe';
        return this.#handleEvent({ type: 'skipped', segment: detail.segment, reason, duration_ms: segment.duration_ms });
      }
      segment.is_break ||= this.#playedCountSinceDrop === 0;
      this.#playedCountSinceDrop += 1;
      this.#dispatchGap(detail.segment);
      this.#lastSegment = detail.segment;
      this.#livePlayer?.appendSegment(segment); // A listener may have destroyed the player.
    } else if (type === 'error') {
      const description = describeError(detail.message);
      if (this.#options.hls_url && description.label !== 'No access') {
        this.#startFallback();
        return this.#handleEvent({ type: 'log', ...detail });
      }
      this.#stopWorker();
      this.#status = { state: 'failed', senders: [] };
      this.#finalDescription = description;
    }
    this.dispatchEvent(new CustomEvent(type, { detail }));
  }

  /**
   * @param {number} minDurationMs
   * @param {number} maxDurationMs Infinity if unknown.
   */
  #addGap(minDurationMs, maxDurationMs) {
    this.#gap ??= { minDurationMs: 0, maxDurationMs: 0 };
    this.#gap.minDurationMs += minDurationMs;
    this.#gap.maxDurationMs += maxDurationMs;
  }

  /** @param {number} segment The one that is about to be played. */
  #dispatchGap(segment) {
    const gap = this.#gap;
    this.#gap = null;
    if (!gap) return;
    const maxDurationMs = gap.maxDurationMs === Infinity ? null : gap.maxDurationMs;
    const detail = { segment, min_duration_ms: gap.minDurationMs, max_duration_ms: maxDurationMs };
    this.dispatchEvent(new CustomEvent('gap', { detail }));
  }

  #reportStatus() {
    const { state } = this.#status;
    if (this.#lastSegment > 0 || (state === 'starting' ? this.#hasReceivedMedia : !FALLBACK_STATES.includes(state))) {
      this.#fallbackTime = performance.now() + FALLBACK_TIMEOUT_MS;
    }
    if (this.#options.hls_url && performance.now() >= this.#fallbackTime) this.#startFallback();
    this.dispatchEvent(new CustomEvent('status', { detail: { ...this.#status, notice: '', ...this.#describeStatus() } }));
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

  #startFallback() {
    this.#stopWorker();
    this.#status = { state: 'hls', senders: [] };
    this.#fallback = new HlsFallback(this.#video, this.#options.hls_url, this.#options.token, compileModule);
  }

  #stopWorker() {
    if (!this.#worker) return;
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.postMessage(null);
    this.#livePlayer.destroy();
    this.#worker = this.#livePlayer = null;
  }
}

// The embedding API. docs/browser.md describes it.

import { listSupportedCodecs } from './codecs.js';
import { HlsFallback } from './hls_fallback.js';
import { LivePlayer } from './live_player.js';
import './mpegts.js';
import { describePlayback } from './playback_state.js';
import { parseRecord } from './segment_record.js';

const STATUS_INTERVAL_MS = 200;
// A network that blocks UDP, or whose MTU is too small for media packets, gives no error. A lossy one starts sooner.
const FALLBACK_TIMEOUT_MS = 8000;
// 'starting' does not count, since it lasts until a keyframe, and turns into another state if none arrives.
const FALLBACK_STATES = ['connecting', 'no_seeder', 'skipping', 'delay_too_short'];

// Streaming compilation would depend on the web server's media type for this file.
async function compileModule() {
  const response = await fetch(new URL('viewer.wasm', import.meta.url));
  if (!response.ok) throw new Error(`viewer.wasm has HTTP status ${response.status}`);
  return WebAssembly.compile(await response.arrayBuffer());
}

function describeError(message) {
  if (/expired/.test(message)) return { label: 'No access', message: 'This link has expired. Ask for a new one.' };
  if (/revoked/.test(message)) return { label: 'No access', message: 'This link has been canceled. Ask for a new one.' };
  if (/limit/.test(message)) {
    return { label: 'No access', message: 'This link is playing on too many devices. Reload the page to watch here.' };
  }
  if (/(the|viewer|wrong) token/.test(message)) {
    return { label: 'No access', message: 'This link is not valid. Check that you opened all of it.' };
  }
  return { label: 'Disconnected', message: `The player has stopped: ${message}.` };
}

export class BraidcastPlayer extends EventTarget {
  #video;
  #options;
  #worker = null;
  #livePlayer = null;
  #fallback = null;
  #status = { state: 'connecting', senders: [] };
  #finalDescription = null;
  #lastSegment = 0;
  #fallbackTime = performance.now() + FALLBACK_TIMEOUT_MS;
  #statusTimer;

  // `config` is the output of `braidcast page-config`. `lastFrame` is an optional canvas that covers `video`.
  constructor(video, { token, config, lastFrame = document.createElement('canvas') }) {
    super();
    if (config?.version !== 1) throw new Error(`config.version is ${config?.version}; expected 1, from "braidcast page-config"`);
    this.#statusTimer = setInterval(() => this.#reportStatus(), STATUS_INTERVAL_MS);
    this.#video = video;
    this.#options = { ...config, token, codecs: listSupportedCodecs() };
    if (window.WebTransport && this.#options.codecs.length > 0) {
      this.#livePlayer = new LivePlayer(video, lastFrame);
      this.#worker = new Worker(new URL('worker.js', import.meta.url), { type: 'module' });
      this.#worker.onmessage = ({ data }) => this.#handleEvent(data);
      this.#worker.onerror = ({ message }) => this.#handleEvent({ type: 'error', message: message ?? 'worker.js did not load' });
      compileModule().then((module) => {
        this.#options.module = module;
        this.#worker?.postMessage(this.#options);
      }).catch((error) => this.#worker?.onerror(error));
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
    this.#stopWorker();
    this.#fallback?.destroy();
  }

  #handleEvent({ type, record, ...detail }) {
    if (type === 'status') {
      this.#status = detail;
      return;
    }
    if (type === 'preview') {
      if (this.#lastSegment === 0) this.#livePlayer.showPreview(parseRecord(record));
      return;
    }
    if (type === 'played') {
      this.#lastSegment = detail.segment;
      this.#livePlayer.appendSegment(parseRecord(record));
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

  #reportStatus() {
    if (this.#lastSegment > 0 || !FALLBACK_STATES.includes(this.#status.state)) {
      this.#fallbackTime = performance.now() + FALLBACK_TIMEOUT_MS;
    }
    if (this.#options.hls_url && performance.now() >= this.#fallbackTime) this.#startFallback();
    const description =
      this.#finalDescription ?? this.#fallback?.describePlayback() ?? describePlayback(this.#status, this.#livePlayer);
    this.dispatchEvent(new CustomEvent('status', { detail: { ...this.#status, notice: '', ...description } }));
  }

  #startFallback() {
    this.#stopWorker();
    this.#status = { state: 'hls', senders: [] };
    this.#fallback = new HlsFallback(this.#video, this.#options.hls_url);
  }

  #stopWorker() {
    if (!this.#worker) return;
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.postMessage(null);
    this.#livePlayer.destroy();
    this.#worker = this.#livePlayer = null;
  }
}

// Finds out why no server of the stream answers. A failed WebTransport handshake names no cause.

import { makeTimeoutSignal } from './timeout_signal.js';

// A bundler would look for a literal name among the package's files.
const CONFIG_NAME = 'braidcast.json';
const CHECK_INTERVAL_MS = 3000;
const CHECK_TIMEOUT_MS = 5000;

/**
 * Resolves to null if the web server answers without settings.
 * @param {string | URL} url
 * @returns {Promise<PageConfig | null>}
 */
async function fetchConfig(url) {
  const response = await fetch(url, { cache: 'no-cache', signal: makeTimeoutSignal(CHECK_TIMEOUT_MS) });
  const config = await response.json().catch(() => {});
  return config?.version === 1 && config.certificates?.sha256 && config.seeders ? config : null;
}

/**
 * It depends only on the pool's keys and the date.
 * @param {PageConfig} config
 */
function getCurrentCertificate({ certificates }) {
  return certificates.sha256[Math.floor(Date.now() / 1000 / certificates.period_s) - certificates.first_period_index];
}

export class OutageMonitor {
  #config;
  /** @type {PageConfig | null} */
  #acceptedConfig = null; // The settings with which a seeder first accepted the token.
  #configUrl;
  #handleConfig;
  #state = 'no_seeder';
  #nextCheckTime = 0;

  /**
   * `handleConfig` gets the settings at `configUrl` when they change. Without that address, it follows the
   * braidcast.json beside the scripts if that has `config` now.
   * @param {PageConfig} config
   * @param {string | URL | undefined} configUrl
   * @param {(config: PageConfig) => void} handleConfig
   */
  constructor(config, configUrl, handleConfig) {
    this.#config = config;
    this.#configUrl = configUrl;
    this.#handleConfig = handleConfig;
    if (configUrl) return;
    const defaultUrl = new URL(CONFIG_NAME, import.meta.url);
    fetchConfig(defaultUrl).then((fetched) => this.#hasChanged(fetched) || (this.#configUrl = defaultUrl), () => {});
  }

  /**
   * Returns a more precise state of describeStreamState than `state`, if there is one. Call it several times a second.
   * @param {string} state
   * @param {boolean} isViewerState Whether `state` is about the seeders, and not about a CDN.
   */
  refineState(state, isViewerState) {
    if (state !== 'no_seeder') {
      if (isViewerState && state !== 'connecting') this.#acceptedConfig ??= this.#config;
      this.#state = 'no_seeder';
      return state;
    }
    if (performance.now() >= this.#nextCheckTime) this.#checkWebServer();
    return this.#state;
  }

  /** @param {PageConfig | null} config */
  #hasChanged(config) {
    return JSON.stringify(config) !== JSON.stringify(this.#config);
  }

  async #checkWebServer() {
    this.#nextCheckTime = Infinity;
    try {
      const config = await fetchConfig(this.#configUrl ?? import.meta.url);
      if (config && this.#hasChanged(config)) this.#handleConfig(this.#config = config);
      const [accepted, current] = [this.#acceptedConfig ?? this.#config, this.#config].map(getCurrentCertificate);
      this.#state = accepted && current && accepted !== current ? 'replaced_keys' : 'servers_unreachable';
    } catch {
      this.#state = 'offline';
    }
    this.#nextCheckTime = performance.now() + CHECK_INTERVAL_MS * (1 + Math.random());
  }
}

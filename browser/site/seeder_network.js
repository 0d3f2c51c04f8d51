// The viewer's network: the sessions of both transports, and the choice between them.

import { SessionPool } from './session_pool.js';
import { TransportSelector } from './transport_selector.js';
import { WebSocketPool } from './websocket_pool.js';

export class SeederNetwork {
  /** @type {SessionPool} */
  #webTransportPool;
  #webSocketPool;
  /** @type {TransportSelector} */
  #selector;
  #hasWebTransport;

  /**
   * Throws if `config` leaves this browser without a transport.
   * @param {ViewerOptions} config
   * @param {import('./viewer_core.js').ViewerCore} core
   */
  constructor(config, core) {
    this.#hasWebTransport = config.hasWebTransport;
    /**
     * @param {import('./transport_selector.js').TransportName} transport
     * @param {string} address
     */
    const handleSessionStart = (transport, address) => {
      const isUsed = this.#selector.handleSessionStart(performance.now(), transport);
      if (transport === 'webtransport') this.#webSocketPool.cancelHandshakes();
      if (isUsed) core.probeSeeder(address);
      return isUsed;
    };
    this.#webTransportPool = new SessionPool(config.certificates, {
      handleMessage: (address, payload) => core.receiveDatagram(address, payload),
      handleSessionStart: (address) => handleSessionStart('webtransport', address),
      handleSessionEnd: (address) => core.receiveDatagram(address, new Uint8Array()),
    });
    this.#webSocketPool = new WebSocketPool({
      handleMessage: (url, message) => core.receiveFramedDatagrams(url, message),
      handleSessionStart: (url) => handleSessionStart('websocket', url),
    });
    this.#selector = new TransportSelector(this.#listAddresses(config), {
      openSession: (address) => this.#getPool(address).openSession(address),
      selectTransport: (transport) => {
        if (transport === 'webtransport') this.#webTransportPool.closeSilentSessions();
        core.selectTransport(transport);
      },
    }, Math.random());
  }

  get transport() {
    return this.#selector.transport;
  }

  /** @param {PageConfig} config */
  applyConfig(config) {
    this.#webTransportPool.certificates = config.certificates;
    this.#selector.addresses = this.#listAddresses(config);
  }

  /**
   * @param {string} address
   * @param {Uint8Array} payload
   */
  sendDatagram(address, payload) {
    this.#getPool(address).sendDatagram(address, payload);
  }

  /** @param {boolean} isIsolated */
  updateContact(isIsolated) {
    this.#selector.updateContact(performance.now(), isIsolated);
  }

  /** @param {string} address IP:PORT, or a WebSocket URL. */
  #getPool(address) {
    return address.startsWith('ws') ? this.#webSocketPool : this.#webTransportPool;
  }

  /** @param {PageConfig} config */
  #listAddresses({ seeders, websocket_urls: websocket = [] }) {
    const hasWebTransport = this.#hasWebTransport && this.#webTransportPool.hasCertificate();
    if (!hasWebTransport && websocket.length === 0) {
      throw new Error('the page has no certificate for today: check the date of this device, or renew braidcast.json');
    }
    return { webtransport: hasWebTransport ? seeders : [], websocket };
  }
}

// Gives the viewer what a UDP socket would: it keeps one WebTransport session for each seeder that it sends to.

import { DatagramWriter } from './datagram_writer.js';
import { HandshakeLimiter } from './handshake_limiter.js';

/** @typedef {{transport: WebTransport, sendTime: number, unansweredTime: number, writer?: DatagramWriter}} Session */

const IS_FIREFOX = navigator.userAgent.includes('Firefox/');
// See QuicConnection::limit_coalescing in src/webtransport.
const SESSION_PATH = IS_FIREFOX ? '/braidcast?limit-coalescing' : '/braidcast';
// Eight senders, and spare sessions for a failover without a handshake. Both sides close idle ones after 30 s.
const MAX_SESSION_COUNT = 24;
// A session that was used this recently may be a sender's, and is not replaced.
const MIN_IDLE_DURATION_MS = 2000;
// Above the longest round trip, and the interval of a sender's messages.
const ANSWER_TIMEOUT_MS = 1000;
// While no seeder answers, datagrams are this fraction of the silence apart. More would fill the browser's congestion
// windows, and a session with a full window sends nothing until its next probe timeout, which doubles without limit.
const SILENT_INTERVAL_RATIO = 0.08;
// Smaller datagrams are exempt. They are polls, which the viewer times to save a segment after a short outage.
const MIN_SPACED_DATAGRAM_SIZE = 128;
// The viewer probes rarely while no seeder answers, so the handshakes that the limiter has deferred do not wait for it.
const DEFERRED_RETRY_INTERVAL_MS = 50;
const MAX_DEFERRED_AGE_MS = 2000;
// Above a sender's packets in the longest stall of this worker that playback survives.
const MAX_BUFFERED_DATAGRAM_COUNT = 1024;

/**
 * A seeder presents the certificate of its own clock's period, which may be a neighbor of this clock's.
 * @param {PageConfig['certificates']} certificates
 */
function selectCertificateHashes({ first_period_index: firstIndex, period_s: periodS, sha256: hashes }) {
  const index = Math.floor(Date.now() / 1000 / periodS) - firstIndex;
  if (!hashes[index]) return [];
  return hashes.slice(Math.max(0, index - 1), index + 2).map((hex) => (
    { algorithm: 'sha-256', value: Uint8Array.from(hex.match(/../g), (digits) => parseInt(digits, 16)) }));
}

export class SessionPool {
  /** @type {PageConfig['certificates']} */
  certificates;
  #handlers;
  /** @type {Map<string, Session>} */
  #sessions = new Map();
  #deferralTimes = new Map(); // By address without a session, of the viewer's latest datagram.
  /** @type {number | undefined} */
  #retryTimer; // It runs only while there are such addresses.
  #limiter = new HandshakeLimiter(!IS_FIREFOX);
  #spacedSendTime = -Infinity;
  #unansweredTime = Infinity; // Of the first datagram sent since the last one received. Each session has one too.

  /**
   * @param {PageConfig['certificates']} certificates
   * @param {SessionHandlers} handlers
   */
  constructor(certificates, handlers) {
    this.certificates = certificates;
    this.#handlers = handlers;
  }

  hasCertificate() {
    return selectCertificateHashes(this.certificates).length > 0;
  }

  /**
   * Starts a handshake once the limiter allows it. It replaces an open session, which may date from before an outage.
   * @param {string} address
   */
  openSession(address) {
    if (this.#sessions.get(address)?.writer) this.#closeSession(address);
    if (this.#sessions.has(address)) return;
    this.#deferralTimes.set(address, performance.now());
    this.#retryTimer ??= setInterval(() => this.#openDeferredSessions(performance.now()), DEFERRED_RETRY_INTERVAL_MS);
    this.#startHandshake(performance.now(), address);
  }

  // Their congestion windows are full, and stay so until a probe timeout.
  closeSilentSessions() {
    for (const [address, { unansweredTime }] of this.#sessions) {
      if (performance.now() - unansweredTime > ANSWER_TIMEOUT_MS) this.#closeSession(address);
    }
  }

  /** @param {string} address */
  #closeSession(address) {
    this.#sessions.get(address).transport.close();
    this.#sessions.delete(address);
  }

  /**
   * Discards `payload` until the session is ready, so that the viewer does not measure the handshake as a round trip.
   * @param {string} address
   * @param {Uint8Array} payload
   */
  sendDatagram(address, payload) {
    const now = performance.now();
    const session = this.#sessions.get(address);
    if (!session) return this.openSession(address);
    const silenceMs = now - this.#unansweredTime;
    if (!session.writer) return;
    if (payload.length >= MIN_SPACED_DATAGRAM_SIZE && silenceMs > ANSWER_TIMEOUT_MS) {
      if (now - this.#spacedSendTime < SILENT_INTERVAL_RATIO * silenceMs) return;
      this.#spacedSendTime = now;
    }
    session.sendTime = now;
    this.#unansweredTime = Math.min(this.#unansweredTime, now);
    session.unansweredTime = Math.min(session.unansweredTime, now);
    session.writer.writeDatagram(payload);
  }

  /** @param {number} now */
  #countAnsweringSessions(now) {
    /** @param {Session} session */
    const isAnswering = ({ writer, unansweredTime }) => writer && now - unansweredTime < ANSWER_TIMEOUT_MS;
    return [...this.#sessions.values()].filter(isAnswering).length;
  }

  /** @param {number} now */
  #openDeferredSessions(now) {
    for (const [address, time] of this.#deferralTimes) {
      if (now - time > MAX_DEFERRED_AGE_MS) this.#deferralTimes.delete(address);
      else if (this.#countAnsweringSessions(now) === 0) this.#startHandshake(now, address);
    }
    if (this.#deferralTimes.size > 0) return;
    clearInterval(this.#retryTimer);
    this.#retryTimer = undefined;
  }

  /**
   * @param {number} now
   * @param {string} address
   */
  #startHandshake(now, address) {
    if (!this.#limiter.canStartHandshake(now, address, this.#countAnsweringSessions(now))) return;
    if (this.#sessions.size >= MAX_SESSION_COUNT) {
      const [oldestAddress, oldest] = [...this.#sessions].reduce((a, b) => (a[1].sendTime <= b[1].sendTime ? a : b));
      if (now - oldest.sendTime < MIN_IDLE_DURATION_MS) return;
      this.#closeSession(oldestAddress);
    }
    const serverCertificateHashes = selectCertificateHashes(this.certificates);
    const transport = new WebTransport(`https://${address}${SESSION_PATH}`, { serverCertificateHashes });
    const session = { transport, sendTime: now, unansweredTime: Infinity };
    this.#sessions.set(address, session);
    this.#deferralTimes.delete(address);
    this.#runSession(address, session).finally(() => {
      this.#limiter.recordEnd(performance.now(), address);
      if (this.#sessions.get(address) !== session) return;
      this.#sessions.delete(address);
      this.#handlers.handleSessionEnd(address);
    });
  }

  /**
   * @param {string} address
   * @param {Session} session
   */
  async #runSession(address, session) {
    const { transport } = session;
    const closed = transport.closed.catch(() => {});
    this.#limiter.recordStart(performance.now());
    const timeout = new Promise((resolve) => setTimeout(resolve, this.#limiter.connectTimeoutMs, false));
    const isReady = await Promise.race([transport.ready.then(() => true, () => false), timeout]);
    this.#limiter.recordResult(performance.now(), address, isReady);
    if (!isReady) return transport.close();

    const { datagrams } = transport;
    // The specification has renamed both the limit and the writable stream, and browsers have either name.
    datagrams.incomingMaxBufferedDatagrams = datagrams.incomingHighWaterMark = MAX_BUFFERED_DATAGRAM_COUNT;
    session.writer = new DatagramWriter(datagrams.createWritable?.() ?? datagrams.writable);
    this.#unansweredTime = Infinity;
    this.#handlers.handleSessionStart(address);
    // Firefox does not end a pending read when the connection fails.
    await Promise.race([this.#receiveDatagrams(address, session), closed]);
  }

  /**
   * @param {string} address
   * @param {Session} session
   */
  async #receiveDatagrams(address, session) {
    const reader = session.transport.datagrams.readable.getReader();
    for (let payload; (payload = await reader.read().then(({ value }) => value, () => {}));) {
      this.#unansweredTime = session.unansweredTime = Infinity;
      this.#limiter.recordAnswer(performance.now());
      this.#handlers.handleMessage(address, payload);
    }
  }
}

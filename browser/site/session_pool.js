// Gives the viewer what a UDP socket would: it keeps one WebTransport session for each seeder that it sends to.

const CONNECT_TIMEOUT_MS = 5000;
// Chromium delays all new sessions after failed ones, so a dead seeder is retried less and less often.
const MIN_RETRY_DELAY_MS = 250;
const MAX_RETRY_DELAY_MS = 16000;
// Eight senders, and spare sessions for a failover without a handshake. Seeders close idle ones after 30 s.
const MAX_SESSION_COUNT = 24;
// A session that was used this recently may be a sender's, and is not replaced.
const MIN_IDLE_DURATION_MS = 2000;
// Above a sender's packets in the longest stall of this worker that playback survives.
const MAX_BUFFERED_DATAGRAM_COUNT = 1024;

// A seeder presents the certificate of its own clock's period, which may be a neighbor of this clock's.
function selectCertificateHashes({ first_period_index: firstIndex, period_s: periodS, sha256: hashes }) {
  const index = Math.floor(Date.now() / 1000 / periodS) - firstIndex;
  if (!hashes[index]) {
    throw new Error('the page has no certificate for today: check the date of this device, or renew braidcast.json');
  }
  return hashes.slice(Math.max(0, index - 1), index + 2).map((hex) => (
    { algorithm: 'sha-256', value: Uint8Array.from(hex.match(/../g), (digits) => parseInt(digits, 16)) }));
}

export class SessionPool {
  #certificates;
  #handlers;
  #sessions = new Map();
  #failures = new Map();

  // `handlers` has handleDatagram(address, bytes) and handleSessionStart(address).
  constructor(certificates, handlers) {
    selectCertificateHashes(certificates);
    this.#certificates = certificates;
    this.#handlers = handlers;
  }

  // Discards `payload` until the session is ready, so that the viewer does not measure the handshake as a round trip.
  sendDatagram(address, payload) {
    const session = this.#sessions.get(address) ?? this.#openSession(address);
    if (!session) return;
    session.sendTime = performance.now();
    session.writer?.write(payload).catch(() => {}); // #runSession sees the failure too.
  }

  #openSession(address) {
    if (performance.now() < this.#failures.get(address)?.retryTime) return null;
    if (this.#sessions.size >= MAX_SESSION_COUNT) {
      const [oldestAddress, oldest] = [...this.#sessions].reduce((a, b) => (a[1].sendTime <= b[1].sendTime ? a : b));
      if (performance.now() - oldest.sendTime < MIN_IDLE_DURATION_MS) return null;
      this.#sessions.delete(oldestAddress);
      oldest.transport.close();
    }
    const serverCertificateHashes = selectCertificateHashes(this.#certificates);
    const session = { transport: new WebTransport(`https://${address}/braidcast`, { serverCertificateHashes }) };
    this.#sessions.set(address, session);
    this.#runSession(address, session).finally(() => {
      if (this.#sessions.get(address) === session) this.#sessions.delete(address);
    });
    return session;
  }

  async #runSession(address, session) {
    const { transport } = session;
    transport.closed.catch(() => {});
    const timer = setTimeout(() => transport.close(), CONNECT_TIMEOUT_MS);
    const isReady = await transport.ready.then(() => true, () => false);
    clearTimeout(timer);
    if (!isReady) return this.#recordFailure(address);

    this.#failures.delete(address);
    const { datagrams } = transport;
    // The specification has renamed both the limit and the writable stream, and browsers have either name.
    datagrams.incomingMaxBufferedDatagrams = datagrams.incomingHighWaterMark = MAX_BUFFERED_DATAGRAM_COUNT;
    session.writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
    this.#handlers.handleSessionStart(address);
    const reader = datagrams.readable.getReader();
    for (let payload; (payload = (await reader.read().catch(() => ({}))).value);) {
      this.#handlers.handleDatagram(address, payload);
    }
  }

  #recordFailure(address) {
    const isIsolated = ![...this.#sessions.values()].some((session) => session.writer);
    const previousDelayMs = isIsolated ? 0 : this.#failures.get(address)?.delayMs ?? 0;
    const delayMs = Math.min(Math.max(2 * previousDelayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
    this.#failures.set(address, { delayMs, retryTime: performance.now() + delayMs });
  }
}

// Gives the viewer what a UDP socket would: it keeps one WebSocket for each seeder that it sends to.

/** @typedef {{socket: WebSocket, startTime: number, unansweredTime: number, unansweredCount: number}} Session */

const SESSION_PATH = '/braidcast';
const SIZE_FIELD_SIZE = 2;
const SWEEP_INTERVAL_MS = 500;
// After failures, Chromium delays a connection by up to 5 s.
const CONNECT_TIMEOUT_MS = 10_000;
const RECONNECT_DELAY_MS = 700;
// TCP doubles its timeout during an outage and never notices a changed address, so a new connection is then sooner.
const ANSWER_TIMEOUT_MS = 4000;
// The viewer's last messages to a former sender get no answer.
const MIN_UNANSWERED_COUNT = 4;

export class WebSocketPool {
  #handlers;
  /** @type {Map<string, Session>} */
  #sessions = new Map(); // By URL. Seeders close the idle ones. A closed one stays for RECONNECT_DELAY_MS.

  /** @param {SessionHandlers} handlers */
  constructor(handlers) {
    this.#handlers = handlers;
    setInterval(() => this.#closeStalledSessions(performance.now()), SWEEP_INTERVAL_MS);
  }

  /**
   * Discards `payload` until the socket is open, so that the viewer does not measure the handshake as a round trip.
   * @param {string} url
   * @param {Uint8Array} payload
   */
  sendDatagram(url, payload) {
    const session = this.#sessions.get(url);
    if (!session) return this.openSession(url);
    if (session.socket.readyState !== WebSocket.OPEN) return;
    const message = new Uint8Array(SIZE_FIELD_SIZE + payload.length);
    message.set([payload.length >> 8, payload.length & 0xFF]);
    message.set(payload, SIZE_FIELD_SIZE);
    session.socket.send(message);
    if (session.unansweredCount++ === 0) session.unansweredTime = performance.now();
  }

  /**
   * Replaces an open session, which may date from before an outage.
   * @param {string} url
   */
  openSession(url) {
    const previousSocket = this.#sessions.get(url)?.socket;
    if (previousSocket?.readyState === WebSocket.CONNECTING) return;
    previousSocket?.close();
    const socket = new WebSocket(url + SESSION_PATH);
    const session = { socket, startTime: performance.now(), unansweredTime: 0, unansweredCount: 0 };
    this.#sessions.set(url, session);
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => this.#handlers.handleSessionStart(url) || socket.close();
    socket.onmessage = ({ data }) => {
      session.unansweredCount = 0;
      this.#handlers.handleMessage(url, new Uint8Array(data));
    };
    socket.onclose = () => setTimeout(() => this.#sessions.get(url) === session && this.#sessions.delete(url), RECONNECT_DELAY_MS);
  }

  // Spares the seeders the handshakes of a race that WebTransport has won.
  cancelHandshakes() {
    for (const { socket } of this.#sessions.values()) {
      if (socket.readyState === WebSocket.CONNECTING) socket.close();
    }
  }

  /** @param {number} now */
  #closeStalledSessions(now) {
    for (const [url, { socket, startTime, unansweredTime, unansweredCount }] of this.#sessions) {
      const isStalled = socket.readyState === WebSocket.CONNECTING ? now - startTime > CONNECT_TIMEOUT_MS
        : unansweredCount >= MIN_UNANSWERED_COUNT && now - unansweredTime > ANSWER_TIMEOUT_MS;
      if (!isStalled) continue;
      socket.close();
      this.#sessions.delete(url); // The closing handshake would wait for the same answer.
    }
  }
}

// Chooses between WebTransport and WebSocket. It performs no I/O and reads no clock.
//
// The viewer uses the selected transport. The other one gets only trial sessions, and is selected when one opens.
//
//   phase     entered when               trials of the other transport
//   settled   a seeder answers           None on WebTransport. On WebSocket, one at doubling intervals.
//   racing    no seeder answers          Rounds that grow until each seeder has had one, then one in a round.

/** @typedef {'webtransport' | 'websocket'} TransportName */

// WebTransport's head start, as in RFC 8305. Its handshake also takes a round trip less, so it wins wherever it works.
const HEAD_START_MS = 200;
const ROUND_INTERVAL_MS = 600;
const MAX_ROUND_SIZE = 16;
// A session of the selected transport has opened. Its first answer needs a round trip, and possibly a repetition.
const FIRST_ANSWER_TIMEOUT_MS = 1500;
// Each failure delays Chromium's handshakes for 5 minutes; see handshake_limiter.js.
const MIN_RETURN_INTERVAL_MS = 4000;
const MAX_RETURN_INTERVAL_MS = 60_000;

export class TransportSelector {
  /** @type {Record<TransportName, string[]>} */
  addresses;
  /** @type {TransportName} */
  transport;
  #actions;
  /** @type {'settled' | 'racing'} */
  #phase = 'settled';
  #trialTime = Infinity;
  #trialIndex;
  #raceTrialCount = 0;
  #returnIntervalMs = MIN_RETURN_INTERVAL_MS;
  #selectionTime = -Infinity;
  #jitterFactor;

  /**
   * @param {Record<TransportName, string[]>} addresses The bootstrap seeders. A transport without any is not used.
   * @param {{openSession(address: string): void, selectTransport(transport: TransportName): void}} actions
   * @param {number} randomFraction From 0 to 1. It spreads the audience's trials over the seeders and over time.
   */
  constructor(addresses, actions, randomFraction) {
    this.addresses = addresses;
    this.transport = addresses.webtransport.length > 0 ? 'webtransport' : 'websocket';
    this.#actions = actions;
    this.#trialIndex = Math.floor(randomFraction * 2 ** 30);
    this.#jitterFactor = 1 - randomFraction / 4;
  }

  /**
   * Call at the start, and then several times a second.
   * @param {number} now
   * @param {boolean} isIsolated Whether no seeder has answered the viewer recently.
   */
  updateContact(now, isIsolated) {
    const phase = isIsolated ? 'racing' : 'settled';
    if (phase !== this.#phase) {
      this.#phase = phase;
      this.#raceTrialCount = 0;
      this.#trialTime = now + (isIsolated ? HEAD_START_MS : this.#getReturnDelayMs());
    }
    if (now < this.#trialTime) return;
    if (phase === 'racing') {
      const untriedCount = this.addresses[this.#getOtherTransport()].length - this.#raceTrialCount;
      const count = Math.max(1, Math.min(this.#raceTrialCount + 1, untriedCount, MAX_ROUND_SIZE));
      this.#raceTrialCount += count;
      this.#trialTime = now + ROUND_INTERVAL_MS;
      this.#startTrials(count);
    } else {
      this.#returnIntervalMs = Math.min(2 * this.#returnIntervalMs, MAX_RETURN_INTERVAL_MS);
      this.#trialTime = now + this.#getReturnDelayMs();
      this.#startTrials(1);
    }
  }

  /**
   * Returns whether the viewer may use the session.
   * @param {number} now
   * @param {TransportName} transport
   */
  handleSessionStart(now, transport) {
    if (transport !== this.transport) {
      const awaitsFirstAnswer = this.#trialTime > now + ROUND_INTERVAL_MS;
      if (transport === 'websocket' && (this.#phase === 'settled' || awaitsFirstAnswer)) return false;
      // Where UDP fails again and again, the interval keeps growing.
      if (transport === 'websocket' && now - this.#selectionTime > MAX_RETURN_INTERVAL_MS) {
        this.#returnIntervalMs = MIN_RETURN_INTERVAL_MS;
      }
      this.transport = transport;
      this.#selectionTime = now;
      this.#trialTime = Infinity;
      this.#actions.selectTransport(transport);
    }
    if (this.#phase === 'racing') this.#trialTime = now + FIRST_ANSWER_TIMEOUT_MS;
    return true;
  }

  /** @returns {TransportName} */
  #getOtherTransport() {
    return this.transport === 'websocket' ? 'webtransport' : 'websocket';
  }

  #getReturnDelayMs() {
    return this.transport === 'websocket' ? this.#returnIntervalMs * this.#jitterFactor : Infinity;
  }

  /** @param {number} count */
  #startTrials(count) {
    const addresses = this.addresses[this.#getOtherTransport()];
    for (let index = 0; index < Math.min(count, addresses.length); ++index) {
      this.#actions.openSession(addresses[this.#trialIndex++ % addresses.length]);
    }
  }
}

// Browsers apply congestion control to datagrams, and queue the excess without a limit. At 10% loss and 300 ms, a
// Chromium session carries about 12 kB/s, and a viewer with a backlog sends more. Each request repeats all jobs that
// are not acknowledged, so one that has waited is discarded in favor of the later ones.

// Above the time that a browser takes for all copies of a request while its congestion window is open.
const MAX_WAIT_MS = 20;
const MIN_KEPT_COUNT = 2;

export class DatagramWriter {
  #writer;
  /** @type {{payload: Uint8Array, time: number}[]} */
  #queue = [];
  #isWriting = false;

  /** @param {WritableStream<Uint8Array>} writable */
  constructor(writable) {
    this.#writer = writable.getWriter();
  }

  /** @param {Uint8Array} payload */
  writeDatagram(payload) {
    this.#queue.push({ payload, time: performance.now() });
    this.#discardStaleDatagrams();
    if (!this.#isWriting) this.#drainQueue();
  }

  #discardStaleDatagrams() {
    const minTime = performance.now() - MAX_WAIT_MS;
    while (this.#queue.length > MIN_KEPT_COUNT && this.#queue[0].time < minTime) this.#queue.shift();
  }

  async #drainQueue() {
    this.#isWriting = true;
    while (this.#queue.length > 0) {
      await this.#writer.write(this.#queue.shift().payload).catch(() => {}); // The session's reader fails too.
      this.#discardStaleDatagrams();
    }
    this.#isWriting = false;
  }
}

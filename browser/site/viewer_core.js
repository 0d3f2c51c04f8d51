// Runs the C++ viewer and its timer. browser/viewer_module.cpp is the other side of this interface.

// performance.now stops while some systems are suspended. Only a seeder can tell that from a step of the date.
const MIN_SUSPENSION_MS = 1000;
// The module's C library can refer to standard streams and the environment, which a worker lacks.
const WASI_NOT_SUPPORTED = 52;

const encoder = new TextEncoder();
const decoder = new TextDecoder();
let wallClockOffsetMs = Date.now() - performance.now();

function detectWallClockStep() {
  const stepMs = Date.now() - performance.now() - wallClockOffsetMs;
  wallClockOffsetMs += stepMs;
  return stepMs > MIN_SUSPENSION_MS;
}

export class ViewerCore {
  /** @type {ViewerExports | null} */
  #exports;
  /** @type {number | undefined} */
  #timer;
  #timerDeadline = Infinity;

  /**
   * Neither of the `handlers` may call this object.
   * @param {WebAssembly.Module} module
   * @param {{sendDatagram?(address: string, payload: Uint8Array): void, handleEvent(event: ViewerEvent): void}} handlers
   */
  constructor(module, handlers) {
    /**
     * @param {number} pointer
     * @param {number} size
     */
    const view = (pointer, size) => new Uint8Array(this.#exports.memory.buffer, pointer, size);
    /**
     * @param {number} pointer
     * @param {number} size
     */
    const readText = (pointer, size) => decoder.decode(view(pointer, size));
    /** @type {Record<string, (...values: number[]) => unknown>} */
    const env = {
      sendDatagram: (address, addressSize, payload, payloadSize) =>
        handlers.sendDatagram(readText(address, addressSize), view(payload, payloadSize).slice()),
      postEvent: (json, jsonSize, record, recordSize) =>
        handlers.handleEvent({ ...JSON.parse(readText(json, jsonSize)), record: view(record, recordSize).slice() }),
      readClockMs: () => performance.now(),
      fillRandom: (pointer, size) => crypto.getRandomValues(view(pointer, size)),
      throwError: (pointer, size) => {
        const message = readText(pointer, size);
        this.#exports = null;
        throw new Error(message);
      },
    };
    const wasi = new Proxy({}, { get: () => () => WASI_NOT_SUPPORTED });
    this.#exports = /** @type {ViewerExports} */ (new WebAssembly.Instance(module, { env, wasi_snapshot_preview1: wasi }).exports);
    this.#exports._initialize();
  }

  /** @param {ViewerOptions} options */
  startViewer(options) {
    this.#callModule('startViewer', JSON.stringify(options));
  }

  /** @param {PageConfig} config */
  setSeeders({ seeders }) {
    this.#callModule('setSeeders', JSON.stringify(seeders));
  }

  /**
   * @param {string} address
   * @param {Uint8Array} payload
   */
  receiveDatagram(address, payload) {
    this.#callModule('receiveDatagram', address, payload);
  }

  /** @param {string} address */
  probeSeeder(address) {
    this.#callModule('probeSeeder', address);
  }

  stopViewer() {
    this.#callModule('stopViewer', '');
  }

  /**
   * @param {Uint8Array} media
   * @param {number} pid
   * @param {boolean} startsDecoder
   * @param {boolean} hidesSeekPoint
   */
  adaptSegment(media, pid, startsDecoder, hidesSeekPoint) {
    if (!this.#exports) return;
    this.#writeInput(media);
    this.#exports.adaptSegment(pid, startsDecoder, hidesSeekPoint);
  }

  /**
   * @param {string} token
   * @param {number} expiryTimeS
   */
  deriveCdnCredential(token, expiryTimeS) {
    this.#writeInput(encoder.encode(token));
    this.#exports.deriveCdnCredential(expiryTimeS);
  }

  /** @param {Uint8Array} bytes */
  #writeInput(bytes) {
    const pointer = this.#exports.resizeInput(bytes.length);
    new Uint8Array(this.#exports.memory.buffer).set(bytes, pointer);
  }

  /**
   * @param {string} name
   * @param {string} text
   * @param {ArrayLike<number>} payload
   */
  #callModule(name, text, payload = []) {
    if (!this.#exports) return;
    const prefix = encoder.encode(text);
    const pointer = this.#exports.resizeInput(prefix.length + payload.length);
    const memory = new Uint8Array(this.#exports.memory.buffer);
    memory.set(prefix, pointer);
    memory.set(payload, pointer + prefix.length);
    this.#exports[name](prefix.length);
    this.#processTimeouts();
  }

  #processTimeouts() {
    if (!this.#exports) return;
    if (detectWallClockStep()) this.#exports.verifyClock();
    const timeoutMs = this.#exports.processTimeouts();
    const deadline = performance.now() + timeoutMs;
    if (deadline > this.#timerDeadline - 1) return;
    clearTimeout(this.#timer);
    this.#timerDeadline = deadline;
    this.#timer = setTimeout(() => {
      this.#timerDeadline = Infinity;
      this.#processTimeouts();
    }, Math.ceil(timeoutMs));
  }
}

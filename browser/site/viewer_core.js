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
  /** @type {Map<string, number>} */
  #sourceIndexes = new Map(); // By address, which is then parsed only once.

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
  setSeeders({ seeders, websocket_urls }) {
    this.#callModule('setSeeders', JSON.stringify({ seeders, websocket_urls }));
  }

  /** @param {string} transport */
  selectTransport(transport) {
    this.#callModule('selectTransport', transport);
  }

  /** @param {string} name */
  switchStream(name) {
    this.#callModule('switchStream', name);
  }

  /** @param {string} token */
  renewToken(token) {
    this.#callModule('renewToken', token);
  }

  /**
   * @param {string} address
   * @param {Uint8Array} payload
   */
  receiveDatagram(address, payload) {
    if (!this.#exports) return;
    const sourceIndex = this.#getSourceIndex(address);
    this.#writeInput(payload);
    if (this.#exports.receiveDatagram(sourceIndex, 0, payload.length) < this.#timerDeadline - 1) this.#processTimeouts();
  }

  /**
   * @param {string} url
   * @param {Uint8Array} message Datagrams, each after its size as a big-endian 16-bit integer.
   */
  receiveFramedDatagrams(url, message) {
    if (!this.#exports) return;
    const sourceIndex = this.#getSourceIndex(url);
    this.#writeInput(message);
    for (let offset = 2, size; offset < message.length; offset += size + 2) {
      size = message[offset - 2] << 8 | message[offset - 1];
      if (offset + size <= message.length) this.#exports.receiveDatagram(sourceIndex, offset, size);
    }
    this.#processTimeouts();
  }

  /** @param {string} address */
  probeSeeder(address) {
    this.#callModule('probeSeeder', address);
  }

  /** @param {number} durationMs */
  reportStall(durationMs) {
    this.#exports?.reportStall(durationMs, false);
  }

  /**
   * @param {number} durationMs
   * @param {string} reason
   */
  reportDroppedSegment(durationMs, reason) {
    if (!this.#exports) return;
    this.#writeInput(encoder.encode(reason));
    this.#exports.reportDroppedSegment(durationMs);
  }

  stopViewer() {
    this.#callModule('stopViewer', '');
    this.#exports = null;
  }

  /** @param {string[]} codecs */
  startDemuxer(codecs) {
    this.#writeInput(encoder.encode(JSON.stringify(codecs)));
    this.#exports.startDemuxer();
  }

  /**
   * @param {Uint8Array} media
   * @param {{durationMs: number, isBreak: boolean, isEnd: boolean}} options
   */
  demuxSegment(media, { durationMs, isBreak, isEnd }) {
    this.#writeInput(media);
    this.#exports.demuxSegment(durationMs, isBreak, isEnd);
  }

  /**
   * @param {string} token
   * @param {string | null} stream
   * @param {number} expiryTimeS
   */
  deriveCdnCredential(token, stream, expiryTimeS) {
    this.#writeInput(encoder.encode(JSON.stringify({ token, stream })));
    this.#exports.deriveCdnCredential(expiryTimeS);
  }

  /**
   * Throws if `token` is damaged, or does not cover `stream`. An error ends an instance of `module`, so this has its own.
   * @param {WebAssembly.Module} module
   * @param {string} token
   * @param {string} [stream]
   * @returns {TokenClaims}
   */
  static readTokenClaims(module, token, stream) {
    let claims;
    const core = new ViewerCore(module, { handleEvent: (event) => (claims = event) });
    core.#writeInput(encoder.encode(JSON.stringify({ token, stream })));
    core.#exports.readTokenClaims();
    return claims;
  }

  /** @param {Uint8Array} bytes */
  #writeInput(bytes) {
    const pointer = this.#exports.resizeInput(bytes.length);
    new Uint8Array(this.#exports.memory.buffer).set(bytes, pointer);
  }

  /** @param {string} address */
  #getSourceIndex(address) {
    if (!this.#sourceIndexes.has(address)) {
      this.#writeInput(encoder.encode(address));
      this.#sourceIndexes.set(address, this.#exports.addSource());
    }
    return this.#sourceIndexes.get(address);
  }

  /**
   * @param {string} name
   * @param {string} text
   */
  #callModule(name, text) {
    if (!this.#exports) return;
    this.#writeInput(encoder.encode(text));
    this.#exports[name]();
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

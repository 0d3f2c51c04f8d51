// Gets segments and statistics from `braidcast watch`. No other playback code knows where they come from.

import { RECORD_HEADER_SIZE, getRecordSize, parseRecord } from './segment_record.js';
import { TabLimiter } from './tab_limiter.js';

const POLL_INTERVAL_MS = 150;
const RETRY_DELAY_MS = 500;
// A suspended viewer accepts connections, and never answers.
const RESPONSE_TIMEOUT_MS = 2000;

/** @param {number} timeoutMs */
function waitForTimeout(timeoutMs) {
  return new Promise((resolve) => setTimeout(resolve, timeoutMs));
}

/**
 * @param {ReadableStream<Uint8Array>} body
 * @param {(record: Uint8Array) => void} handleRecord
 */
async function readRecords(body, handleRecord) {
  const reader = body.getReader();
  let record = new Uint8Array(RECORD_HEADER_SIZE);
  let size = 0;
  for (let chunk; (chunk = (await reader.read()).value);) {
    while (chunk.length > 0) {
      const piece = chunk.subarray(0, record.length - size);
      record.set(piece, size);
      size += piece.length;
      chunk = chunk.subarray(piece.length);
      if (size < record.length) break;
      if (size === RECORD_HEADER_SIZE) {
        const header = record;
        record = new Uint8Array(getRecordSize(header));
        record.set(header);
      } else {
        handleRecord(record);
        [record, size] = [new Uint8Array(RECORD_HEADER_SIZE), 0];
      }
    }
  }
}

export class HttpSource {
  #segmentRequest = new AbortController();
  #isRefused = false;
  #error = ''; // With which the viewer that last answered was exiting.
  #tabLimiter = new TabLimiter(() => this.#segmentRequest.abort());

  /**
   * `handlers` has handleSegment(segment) and handleStatistics(statistics). While the viewer does not answer, the
   * statistics have only a `state`.
   * @param {string[]} codecs
   * @param {{handleSegment(segment: Segment): void, handleStatistics(statistics: Statistics): void}} handlers
   */
  constructor(codecs, handlers) {
    this.#receiveSegments(`segments?codecs=${encodeURIComponent(codecs.join())}`, handlers.handleSegment);
    this.#pollStatistics(handlers.handleStatistics);
  }

  /**
   * @param {string} url
   * @param {(segment: Segment) => void} handleSegment
   */
  async #receiveSegments(url, handleSegment) {
    for (;; await waitForTimeout(RETRY_DELAY_MS)) {
      if (this.#tabLimiter.isOverLimit) continue;
      this.#segmentRequest = new AbortController();
      try {
        const response = await fetch(url, { signal: this.#segmentRequest.signal });
        this.#isRefused = response.status === 503;
        let isFirst = true;
        if (response.ok) {
          await readRecords(response.body, (record) => {
            const segment = parseRecord(record);
            segment.is_break ||= isFirst;
            isFirst = false;
            handleSegment(segment);
          });
        }
      } catch (error) {
        console.debug(error); // The statistics tell the user why.
      }
      this.#fetchStatistics(); // A hidden tab's next poll may come after the viewer's exit.
    }
  }

  /** @returns {Promise<Statistics>} */
  async #fetchStatistics() {
    try {
      const response = await fetch('statistics.json', { signal: AbortSignal.timeout(RESPONSE_TIMEOUT_MS) });
      const statistics = await response.json();
      this.#error = statistics.error;
      return statistics;
    } catch ({ name }) {
      return { state: name === 'TimeoutError' ? 'viewer_unresponsive' : 'viewer_unreachable', error: this.#error };
    }
  }

  /** @param {(statistics: Statistics) => void} handleStatistics */
  async #pollStatistics(handleStatistics) {
    for (;; await waitForTimeout(POLL_INTERVAL_MS)) {
      const statistics = await this.#fetchStatistics();
      // A connection that a network change has broken would otherwise stay open.
      if (statistics.state === 'viewer_unresponsive') this.#segmentRequest.abort();
      if (statistics.senders && (this.#isRefused || this.#tabLimiter.isOverLimit)) statistics.state = 'too_many_players';
      handleStatistics(statistics);
    }
  }
}

// Adds up the media that is missing since the last segment that the page has played.

export class GapAccumulator {
  /** @type {{minDurationMs: number, maxDurationMs: number} | null} */
  #gap = null;

  /**
   * @param {number} minDurationMs
   * @param {number} maxDurationMs Infinity if unknown.
   */
  addGap(minDurationMs, maxDurationMs) {
    this.#gap ??= { minDurationMs: 0, maxDurationMs: 0 };
    this.#gap.minDurationMs += minDurationMs;
    this.#gap.maxDurationMs += maxDurationMs;
  }

  /** @param {Segment} segment */
  addDroppedSegment({ duration_ms: durationMs }) {
    this.addGap(durationMs, durationMs + 1); // It is rounded down.
  }

  /**
   * Returns the detail of a `gap` event, if media is missing.
   * @param {number} segment The one that is about to be played.
   */
  takeGap(segment) {
    const gap = this.#gap;
    this.#gap = null;
    if (!gap) return undefined;
    return { segment, min_duration_ms: gap.minDurationMs, max_duration_ms: gap.maxDurationMs === Infinity ? null : gap.maxDurationMs };
  }
}

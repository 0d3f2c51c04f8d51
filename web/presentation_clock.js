// Says which position of a MediaTimeline is live. Times are in seconds. It reads no clock itself.

// Segments reach the publisher with some jitter. All fans take the median of the same ones, and so agree.
const INGEST_WINDOW = 8;
// A segment that is later than all of those by this much follows a pause of the encoder, and not jitter.
const MIN_PAUSE_DURATION = 0.5;
const ARRIVAL_WINDOW = 3;
const LAG_WINDOW = 30;
// The share of the live delay that is left for the way from the encoder, for reordered pictures and for the display.
const LEAD_SHARE = 0.04;
// An automatic live delay shrinks by this much each second. Any other change is a step.
const DELAY_SLOPE = 0.02;
// From a segment's arrival until the element can play it, with the jitter of both.
const APPEND_DURATION = 0.15;
// A viewer releases each segment at least this long before its presentation time.
const MIN_RELEASE_LEAD = 0.2;

/** @param {number[]} values */
export function computeMedian(values) {
  return [...values].sort((first, second) => first - second)[(values.length - 1) >> 1];
}

export class PresentationClock {
  /** @type {{arrivalTime: number, ingestOffset: number, liveDelay: number, age: number, lag: number}[]} */
  #samples = [];
  #offset = Infinity; // From a position to the time at which it is live.
  delay = 0; // From the ingest until then.
  isCatchingUp = false; // The input has recently arrived faster than real time, so the live position moves forward in steps.
  rate = 1; // At which the live position advances.

  /** @param {number} now */
  getLivePosition(now) {
    return now - this.#offset;
  }

  /**
   * For a source whose segments have no presentation time.
   * @param {number} now
   * @param {number} position
   */
  setLivePosition(now, position) {
    this.#offset = now - position;
    this.#samples = [];
    this.delay = 0;
    this.rate = 1;
    this.isCatchingUp = false;
  }

  /**
   * `start` is the segment's position, and `lag` how much of its end cannot be played before the next one arrives.
   * With `followsStep`, the previous segment's duration has included a step of the timestamps, which is no lag.
   * @param {number} now
   * @param {{start: number, presentationTime: number, liveDelay: number, lag: number, isBreak: boolean, isPreroll: boolean,
   *   followsStep?: boolean}} segment
   */
  recordSegment(now, { start, presentationTime, liveDelay, lag, isBreak, isPreroll, followsStep }) {
    if (followsStep && this.#samples.length > 0) this.#samples[this.#samples.length - 1].lag = 0;
    const ingestTime = presentationTime - liveDelay;
    /** @param {number} duration */
    const listSamples = (duration) => this.#samples.filter(({ arrivalTime }) => now - arrivalTime <= duration);
    const followsPause = !listSamples(INGEST_WINDOW).some(({ ingestOffset }) => ingestOffset > ingestTime - start - MIN_PAUSE_DURATION);
    if (isBreak || followsPause) for (const sample of this.#samples) sample.ingestOffset = NaN;
    const age = isPreroll ? 0 : Math.min(now - ingestTime, liveDelay - MIN_RELEASE_LEAD);
    this.#samples.push({ arrivalTime: now, ingestOffset: ingestTime - start, liveDelay, age, lag });
    this.#samples = listSamples(LAG_WINDOW);
    this.isCatchingUp = listSamples(INGEST_WINDOW).some(({ ingestOffset }) => ingestOffset > ingestTime - start + MIN_PAUSE_DURATION);
    const [oldest] = listSamples(ARRIVAL_WINDOW);
    const slope = (oldest.liveDelay - liveDelay) / (now - oldest.arrivalTime);
    this.rate = slope > DELAY_SLOPE / 2 && slope < 2 * DELAY_SLOPE ? 1 + DELAY_SLOPE * (1 - LEAD_SHARE) : 1;
    // The second applies if segments arrive only just before their presentation time, as those of `watch` do.
    this.delay = Math.max(liveDelay * (1 - LEAD_SHARE), APPEND_DURATION +
      Math.min(...listSamples(ARRIVAL_WINDOW).map((sample) => sample.age)) + Math.max(...this.#samples.map((sample) => sample.lag)));
    this.#offset = this.delay + computeMedian(listSamples(INGEST_WINDOW).map((sample) => sample.ingestOffset).filter(Number.isFinite));
  }
}

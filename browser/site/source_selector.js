// Chooses whether the picture comes from the viewer or from HLS. The viewer keeps running during HLS, so that the page can
// return. It performs no I/O and reads no clock.
//
//   source   left when
//   viewer   It has played nothing for FALLBACK_TIMEOUT_MS, for a cause that HLS may not have.
//   hls      The viewer plays a keyframe. While a live playlist plays, it must have played several segments in a row.
//            If the keyframe repeats HLS media, HLS is suspended until a later one. It resumes if the viewer stops before that.

// A network that blocks both transports, or whose MTU is too small for media packets, gives no error. HLS is about this
// much further behind than the viewer, so it continues near the last picture.
const FALLBACK_TIMEOUT_MS = 8000;
// 'starting' counts only until media arrives, since it then lasts until a keyframe.
const FALLBACK_STATES = ['connecting', 'no_seeder', 'skipping', 'delay_too_short'];
const STOPPED_STATES = ['ended', 'source_stopped'];
const MIN_RETURN_SEGMENT_COUNT = 3;

export class SourceSelector {
  /** @type {'viewer' | 'hls'} */
  source = 'viewer';
  isHlsSuspended = false; // Its downloads wait, so that a viewer with a longer delay can pass its media.
  #fallbackTime;
  #hasReceivedMedia = false;
  #consecutiveSegmentCount = 0;

  /** @param {number} now */
  constructor(now) {
    this.#fallbackTime = now + FALLBACK_TIMEOUT_MS;
  }

  /**
   * Call several times a second.
   * @param {number} now
   * @param {Statistics} status The viewer's latest.
   * @param {boolean} canFallBack
   */
  updateStatus(now, { state, senders }, canFallBack) {
    this.#hasReceivedMedia ||= senders.some((sender) => sender.receive_rate_kbps > 0);
    if (FALLBACK_STATES.includes(state)) this.#consecutiveSegmentCount = 0;
    else if (state !== 'starting' || this.#hasReceivedMedia) this.#fallbackTime = now + FALLBACK_TIMEOUT_MS;
    if (STOPPED_STATES.includes(state)) this.isHlsSuspended = false;
    if (canFallBack && now >= this.#fallbackTime) this.selectHls();
  }

  // For a viewer that cannot run.
  selectHls() {
    this.source = 'hls';
    this.isHlsSuspended = false;
  }

  /**
   * @param {number} now
   * @param {boolean} startsWithKeyframe
   * @param {'playing' | 'ending' | 'paused' | 'stalled' | undefined} hlsState It is 'ending' while a final playlist plays.
   * @param {boolean} repeatsHls Whether the segment begins before the end of the HLS media.
   */
  recordPlay(now, startsWithKeyframe, hlsState, repeatsHls = false) {
    this.#fallbackTime = now + FALLBACK_TIMEOUT_MS;
    this.#hasReceivedMedia = true;
    const isSteady = ++this.#consecutiveSegmentCount >= MIN_RETURN_SEGMENT_COUNT;
    const lacksNewMedia = this.isHlsSuspended || hlsState === 'stalled' || hlsState === 'ending';
    if (!startsWithKeyframe || !(lacksNewMedia || (hlsState === 'playing' && isSteady))) return;
    this.isHlsSuspended = repeatsHls;
    if (!repeatsHls) this.source = 'viewer';
  }

  recordSkip() {
    this.#consecutiveSegmentCount = 0;
  }
}

// A browser keeps six connections to a server for all of its tabs, and each playing tab occupies one. The sixth must
// stay free for the statistics, so only the oldest tabs play.

const MAX_PLAYING_TAB_COUNT = 5;
const QUERY_INTERVAL_MS = 1000;

export class TabLimiter {
  #channel = new BroadcastChannel('braidcast tabs');
  #id = Date.now() + Math.random();
  #olderTabIds = new Set();
  isOverLimit = false;

  /**
   * Calls `handleExcess` when this tab must stop playing.
   * @param {() => void} handleExcess
   */
  constructor(handleExcess) {
    this.#channel.onmessage = ({ data: { id, isQuery } }) => {
      if (isQuery && id > this.#id) this.#channel.postMessage({ id: this.#id });
      if (id < this.#id && this.#olderTabIds.add(id).size >= MAX_PLAYING_TAB_COUNT) {
        this.isOverLimit = true;
        handleExcess();
      }
    };
    this.#sendQuery();
    setInterval(() => this.#sendQuery(), QUERY_INTERVAL_MS);
  }

  #sendQuery() {
    this.isOverLimit = this.#olderTabIds.size >= MAX_PLAYING_TAB_COUNT;
    this.#olderTabIds.clear();
    this.#channel.postMessage({ id: this.#id, isQuery: true });
  }
}

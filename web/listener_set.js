// Event listeners that are removed together. The `signal` option of addEventListener needs Chromium 90.

export class ListenerSet {
  /** @type {(() => void)[]} */
  #removers = [];
  isRemoved = false;

  /**
   * @param {EventTarget} target
   * @param {string} type
   * @param {(event: any) => void} listener
   * @param {boolean} usesCapture
   */
  addListener(target, type, listener, usesCapture = false) {
    target.addEventListener(type, listener, usesCapture);
    this.#removers.push(() => target.removeEventListener(type, listener, usesCapture));
  }

  removeListeners() {
    this.isRemoved = true;
    for (const removeListener of this.#removers.splice(0)) removeListener();
  }
}

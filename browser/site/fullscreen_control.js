// Puts the player with its controls into full screen. Safari before 16.4 has prefixed names, and an iPhone allows only the video.

const IDLE_TIMEOUT_MS = 3000;

/** @type {any} */
const anyDocument = document;

export class FullscreenControl {
  /** @type {any} */
  #container;
  /** @type {any} */
  #video;
  /** @type {number | undefined} */
  #idleTimer;

  /**
   * `container` gets the class `fullscreen` there, and `idle` while the fan does nothing.
   * @param {HTMLElement} container
   * @param {HTMLVideoElement} video
   */
  constructor(container, video) {
    this.#container = container;
    this.#video = video;
    for (const type of ['fullscreenchange', 'webkitfullscreenchange']) {
      document.addEventListener(type, () => container.classList.toggle('fullscreen', this.isActive));
    }
    for (const type of ['pointermove', 'click', 'keydown', 'focusin', 'input']) container.addEventListener(type, () => this.#recordActivity());
  }

  get isActive() {
    return (document.fullscreenElement ?? anyDocument.webkitFullscreenElement) === this.#container;
  }

  toggleFullscreen() {
    const request = this.#container.requestFullscreen ?? this.#container.webkitRequestFullscreen;
    if (this.isActive) (document.exitFullscreen ?? anyDocument.webkitExitFullscreen).call(document);
    else if (request) request.call(this.#container)?.catch(() => {});
    else this.#video.webkitEnterFullscreen?.();
  }

  #recordActivity() {
    this.#container.classList.remove('idle');
    clearTimeout(this.#idleTimer);
    this.#idleTimer = setTimeout(() => this.#container.classList.add('idle'), IDLE_TIMEOUT_MS);
  }
}

// A button for each stream of the ticket. Buttons are updated in place, so that they keep the focus.

export class StreamMenu {
  #element;
  #selectStream;
  /** @type {Map<string, HTMLButtonElement>} */
  #buttons = new Map();

  /**
   * @param {HTMLElement} element
   * @param {(name: string) => void} selectStream
   */
  constructor(element, selectStream) {
    this.#element = element;
    this.#selectStream = selectStream;
  }

  /** @param {StreamEntry[]} streams Ordered by name. */
  renderStreams(streams) {
    for (const [name, button] of this.#buttons) {
      if (streams.some((stream) => stream.name === name)) continue;
      button.remove();
      this.#buttons.delete(name);
    }
    streams.forEach(({ name, is_live: isLive }, index) => {
      if (!this.#buttons.has(name)) {
        const button = this.#element.insertBefore(document.createElement('button'), this.#element.children[index]);
        button.addEventListener('click', () => this.#selectStream(name));
        this.#buttons.set(name, button);
      }
      this.#buttons.get(name).textContent = `${name || 'Main stream'}${isLive ? '' : ' (not live)'}`;
    });
  }

  /** @param {string} selectedName */
  markSelection(selectedName) {
    for (const [name, button] of this.#buttons) {
      const value = `${name === selectedName}`;
      if (button.getAttribute('aria-pressed') !== value) button.setAttribute('aria-pressed', value);
    }
  }
}

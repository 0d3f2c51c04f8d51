// The controls of index.html. They use only the embedding API, and are updated in place so that they keep the focus.

import { FullscreenControl } from './fullscreen_control.js';

const SKIP_DURATION_S = 10;
const CAPTIONS_OFF = 'off';

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLInputElement} */ (document.getElementById(id));
}

/**
 * Screen readers announce each assignment.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * An assignment makes the browser render a frame, even if the value is the same.
 * @param {HTMLElement} element
 * @param {string} name
 * @param {unknown} value
 */
export function setAttribute(element, name, value) {
  if (element.getAttribute(name) !== `${value}`) element.setAttribute(name, `${value}`);
}

/** @param {string} code */
function nameLanguage(code) {
  return (Intl.DisplayNames && new Intl.DisplayNames(navigator.languages, { type: 'language' }).of(code)) || code;
}

/**
 * @param {string} id Of a select element within its label.
 * @param {{value: string, text: string, isSelected: boolean}[]} options
 */
function renderOptions(id, options) {
  const select = getElement(id);
  select.parentElement.hidden = options.length < 2;
  select.textContent = '';
  select.append(...options.map(({ value, text, isSelected }) => new Option(text, value, isSelected, isSelected)));
}

export class PlayerControls {
  #video;
  #player;
  #fullscreen;
  #timeBehindLive = 0;
  #isBehind = false;
  #isDragging = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {import('./braidcast.js').BraidcastPlayer} player
   */
  constructor(video, player) {
    this.#video = video;
    this.#player = player;
    this.#fullscreen = new FullscreenControl(getElement('player'), video);
    /** @type {[string, string[], () => void][]} */
    const commands = [
      ['unmute', ['m'], () => this.#toggleSound()],
      ['pause', [' ', 'k'], () => (video.paused ? video.play().catch(() => {}) : player.pausePlayback())],
      ['back', ['ArrowLeft', 'j'], () => this.#seekBehindLive(this.#timeBehindLive + SKIP_DURATION_S)],
      ['', ['ArrowRight'], () => this.#isBehind && this.#seekBehindLive(this.#timeBehindLive - SKIP_DURATION_S)],
      ['live', ['l'], () => player.returnToLive()],
      ['fullscreen', ['f'], () => this.#fullscreen.toggleFullscreen()],
    ];
    for (const [id, , runCommand] of commands) if (id) getElement(id).addEventListener('click', runCommand);
    // A button that keeps the focus after a click would take the keys. Only a keyboard's click has no `detail`.
    getElement('panel').addEventListener('click', ({ target, detail }) => {
      const button = /** @type {Element} */ (target).closest('button');
      if (button && (detail > 0 || button.id === 'fullscreen')) video.focus({ preventScroll: true });
    });
    getElement('player').addEventListener('keydown', (event) => {
      const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
      const command = commands.find(([, keys]) => keys.includes(key));
      // On a control, Space and the arrows operate it or move a television's focus.
      const isFree = event.target === video || (/^[a-z]$/.test(key) && !(event.target instanceof HTMLSelectElement));
      if (!command || !isFree || event.ctrlKey || event.altKey || event.metaKey) return;
      event.preventDefault();
      command[2]();
    });
    const volume = getElement('volume');
    volume.addEventListener('input', () => Object.assign(video, { volume: volume.valueAsNumber / 100, muted: volume.valueAsNumber === 0 }));
    video.addEventListener('volumechange', () => (volume.valueAsNumber = video.muted ? 0 : 100 * video.volume));
    const slider = getElement('position');
    slider.addEventListener('input', () => (this.#isDragging = true));
    slider.addEventListener('change', () => this.#seekBehindLive(-slider.valueAsNumber));
    // A drag that ends where it began has no `change` event.
    for (const type of ['change', 'pointerup', 'blur']) slider.addEventListener(type, () => setTimeout(() => (this.#isDragging = false)));
    getElement('audio').addEventListener('change', () => player.selectAudioTrack(Number(getElement('audio').value)));
    getElement('captions').addEventListener('change', () => {
      const { value } = getElement('captions');
      player.selectCaptionTrack(value === CAPTIONS_OFF ? null : value);
    });
    getElement('controls').hidden = false;
  }

  /** @param {import('./braidcast.js').PlayerStatus} status */
  renderStatus({ label, delay_s: delay, behind_live_s: timeBehindLive, replay_duration_s: replayDuration, is_replaying: isReplaying }) {
    const { muted, paused } = this.#video;
    const isBehind = this.#isBehind = isReplaying || label === 'Paused';
    this.#timeBehindLive = label !== 'Live' ? timeBehindLive : 0;
    const sliderDuration = isBehind ? timeBehindLive : 0;
    setText(getElement('unmute'), muted ? 'Turn on sound' : 'Mute');
    getElement('unmute').classList.toggle('prominent', muted);
    setAttribute(getElement('pause'), 'aria-label', paused ? 'Play' : 'Pause');
    setAttribute(getElement('fullscreen'), 'aria-label', this.#fullscreen.isActive ? 'Leave full screen' : 'Full screen');
    setAttribute(getElement('live'), 'aria-pressed', label === 'Live');
    getElement('live').classList.toggle('prominent', isBehind);

    const slider = getElement('position');
    const step = Number(slider.step);
    if (!this.#isDragging) {
      setAttribute(slider, 'min', -step * Math.floor(replayDuration / step));
      if (Math.abs(slider.valueAsNumber + sliderDuration) >= step / 2) slider.valueAsNumber = -sliderDuration;
    }
    const shownDuration = this.#isDragging ? -slider.valueAsNumber : Math.round(sliderDuration);
    const liveText = label === 'Live' && delay !== null ? `Delay ${delay.toFixed(0)} s` : '';
    const text = shownDuration > 0 ? `${shownDuration} s behind` : liveText;
    setText(getElement('delay'), text);
    setAttribute(slider, 'aria-valuetext', shownDuration > 0 ? text : 'Live');
  }

  /** @param {import('./braidcast.js').PlayerTracks} tracks */
  renderTracks({ audio, captions }) {
    renderOptions('audio', audio.map(({ id, language, is_selected: isSelected }, index) => {
      const isUnique = language && audio.filter((track) => track.language === language).length === 1;
      return { value: `${id}`, text: `${language ? nameLanguage(language) : 'Track'}${isUnique ? '' : ` ${index + 1}`}`, isSelected };
    }));
    renderOptions('captions', [
      { value: CAPTIONS_OFF, text: 'Off', isSelected: !captions.some((track) => track.is_selected) },
      ...captions.map(({ id, is_selected: isSelected }) => ({ value: id, text: captions.length > 1 ? id : 'On', isSelected })),
    ]);
  }

  #toggleSound() {
    this.#video.muted = !this.#video.muted;
    if (this.#video.volume === 0) this.#video.volume = 1;
  }

  /** @param {number} duration */
  #seekBehindLive(duration) {
    this.#player.seekBehindLive(this.#timeBehindLive = Math.max(0, duration));
  }
}

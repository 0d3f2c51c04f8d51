import { renderFullscreenMessage } from './fullscreen_message.js';
import { StreamMenu } from './stream_menu.js';

const RETRY_DELAY_MS = 3000;

const video = document.querySelector('video');
const unmuteButton = document.getElementById('unmute');

/** @param {PlaybackDescription & {state?: string}} status */
function renderStatus({ state, label, message, notice }) {
  for (const [id, text] of Object.entries({ state: label, message, notice })) {
    const element = document.getElementById(id);
    if (element.textContent !== text) element.textContent = text; // Screen readers announce each assignment.
  }
  document.getElementById('state').dataset.state = label;
  renderFullscreenMessage(video, { label, message });
  // Once shown they stay, since the element would lose the focus without them.
  video.controls ||= video.readyState >= HTMLMediaElement.HAVE_METADATA || state === 'hls';
  unmuteButton.hidden = label !== 'Live' || notice.startsWith('No sound');
}

async function fetchConfig() {
  const response = await fetch('braidcast.json', { cache: 'no-cache' });
  if (!response.ok) throw new Error(`braidcast.json has HTTP status ${response.status}`);
  return response.json();
}

async function startPlayer() {
  const [config, playerModule] = await Promise.all([fetchConfig(), import('./braidcast.js').catch(() => {})]);
  if (!playerModule) {
    // Only a reload repeats a failed import. The web server has just answered.
    setTimeout(() => location.reload(), RETRY_DELAY_MS);
    throw new Error('its scripts did not load');
  }
  // Browsers send the fragment to no server, not even in a Referer header.
  const player = new playerModule.BraidcastPlayer(video, {
    token: new URLSearchParams(`token=${location.hash.slice(1)}`).get('token'),
    stream: new URLSearchParams(location.search).get('stream') ?? undefined,
    transport: new URLSearchParams(location.search).get('transport'),
    omitsDigests: true,
    config,
    configUrl: 'braidcast.json',
    lastFrame: document.querySelector('#last-frame'),
  });
  const menu = new StreamMenu(document.getElementById('streams'), (name) => {
    const url = new URL(location.href);
    url.searchParams.set('stream', name);
    history.replaceState(null, '', url.href); // A reload keeps the stream.
    player.switchStream(name);
  });
  /**
   * @param {string} type
   * @param {(detail: any) => void} listener
   */
  const addListener = (type, listener) => player.addEventListener(type, (event) => listener(/** @type {CustomEvent} */ (event).detail));
  addListener('status', renderStatus);
  addListener('status', ({ stream }) => menu.markSelection(stream));
  addListener('streams', ({ streams }) => menu.renderStreams(streams));
}

function startPlayerWithRetries() {
  startPlayer().catch((error) => {
    renderStatus({ label: 'Disconnected', message: `This page is not set up: ${error.message}. Retrying.`, notice: '' });
    setTimeout(startPlayerWithRetries, RETRY_DELAY_MS * (1 + Math.random()));
  });
}

document.getElementById('load-failure').remove();
unmuteButton.addEventListener('click', () => (video.muted = false));
video.addEventListener('volumechange', () => video.muted || unmuteButton.remove());
addEventListener('hashchange', () => location.reload());
startPlayerWithRetries();

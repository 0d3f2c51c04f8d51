import { renderFullscreenMessage } from './fullscreen_message.js';
import { PlayerControls, setAttribute, setText } from './player_controls.js';
import { StreamMenu } from './stream_menu.js';
import { makeTimeoutSignal } from './timeout_signal.js';

const RETRY_DELAY_MS = 3000;
const RENEWAL_TIMEOUT_MS = 10_000;

const video = document.querySelector('video');
// It survives a reload as the history entry's state. In the query, it would make each new link another page.
/** @type {{stream?: string}} */
const fanChoice = { stream: history.state?.stream };

/** @param {PlaybackDescription} status */
function renderStatus({ label, message, notice }) {
  for (const [id, text] of Object.entries({ state: label, message, notice })) setText(document.getElementById(id), text);
  setAttribute(document.getElementById('state'), 'data-state', label);
  renderFullscreenMessage(video, { label, message });
}

// Browsers send the fragment to no server, not even in a Referer header.
function readLinkToken() {
  return new URLSearchParams(`token=${location.hash.slice(1)}`).get('token');
}

async function fetchConfig() {
  const response = await fetch('braidcast.json', { cache: 'no-cache' });
  if (!response.ok) throw new Error(`braidcast.json has HTTP status ${response.status}`);
  return response.json();
}

/**
 * @param {string} url
 * @param {string} token
 */
async function fetchNextToken(url, token) {
  const response = await fetch(url, { method: 'POST', body: token, signal: makeTimeoutSignal(RENEWAL_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`the renewal address has HTTP status ${response.status}`);
  return (await response.text()).trim();
}

/**
 * Keeps the address on the token in use, so that a reload continues. A new link in this tab renews the ticket.
 * @param {import('./braidcast.js').BraidcastPlayer} player
 */
function followLink(player) {
  let isNewLink = false;
  addEventListener('hashchange', () => {
    isNewLink = true;
    player.renewToken(readLinkToken());
  });
  player.addEventListener('renewal', (event) => {
    // The link may be for other keys or streams.
    if (!(/** @type {CustomEvent} */ (event).detail.error)) history.replaceState(fanChoice, '', `#${player.token}`);
    else if (isNewLink) location.reload();
    isNewLink = false;
  });
}

async function startPlayer() {
  const [config, playerModule] = await Promise.all([fetchConfig(), import('./braidcast.js').catch(() => {})]);
  if (!playerModule) {
    // Only a reload repeats a failed import. The web server has just answered.
    setTimeout(() => location.reload(), RETRY_DELAY_MS);
    throw new Error('its scripts did not load');
  }
  /** @type {import('./braidcast.js').BraidcastPlayer} */
  const player = new playerModule.BraidcastPlayer(video, {
    token: readLinkToken(),
    fetchToken: config.renewal_url ? () => fetchNextToken(config.renewal_url, player.token) : undefined,
    stream: fanChoice.stream ?? new URLSearchParams(location.search).get('stream') ?? undefined,
    transport: new URLSearchParams(location.search).get('transport') === 'websocket' ? 'websocket' : undefined,
    omitsDigests: true,
    config,
    configUrl: 'braidcast.json',
    lastFrame: document.querySelector('canvas'),
  });
  const controls = new PlayerControls(video, player);
  const menu = new StreamMenu(document.getElementById('streams'), (name) => {
    const url = new URL(location.href);
    url.searchParams.delete('stream');
    history.replaceState(Object.assign(fanChoice, { stream: name }), '', url.href);
    player.switchStream(name);
  });
  /**
   * @param {string} type
   * @param {(detail: any) => void} listener
   */
  const addListener = (type, listener) => player.addEventListener(type, (event) => listener(/** @type {CustomEvent} */ (event).detail));
  addListener('status', (status) => {
    renderStatus(status);
    controls.renderStatus(status);
    menu.markSelection(status.stream);
  });
  addListener('tracks', (tracks) => controls.renderTracks(tracks));
  addListener('streams', ({ streams }) => menu.renderStreams(streams));
  followLink(player);
}

function startPlayerWithRetries() {
  startPlayer().catch((error) => {
    renderStatus({ label: 'Disconnected', message: `This page is not set up: ${error.message}. Retrying.`, notice: '' });
    setTimeout(startPlayerWithRetries, RETRY_DELAY_MS * (1 + Math.random()));
  });
}

document.getElementById('load-failure').remove();
startPlayerWithRetries();

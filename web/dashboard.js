// Renders /statistics.json. Elements are updated in place, so that bars animate and buttons keep their focus.

/** @typedef {{demoIndex?: number, isKilled?: boolean, sender?: SenderStatistics}} SenderRow */

const PALETTE = ['#4da3ff', '#3ecf9a', '#ffb44d', '#b48cff', '#4dd7e8', '#ff8fc7', '#c3dd55', '#e8845a',
                 '#7485f5', '#2f9e78', '#f0e0a0', '#a7b6cc'];
const IDLE_STREAM_STATES = ['not_started', 'source_stopped', 'ended'];
const colors = new Map(); // By address, least recently shown first.

/** @param {string} address */
function getColor(address) {
  let color = colors.get(address) ?? PALETTE[colors.size];
  if (!color) {
    const [oldestAddress, oldestColor] = colors.entries().next().value;
    colors.delete(oldestAddress);
    color = oldestColor;
  }
  colors.delete(address);
  colors.set(address, color);
  return color;
}

/**
 * @param {string} selector
 * @param {string} text
 * @param {ParentNode} parent
 */
export function setText(selector, text, parent = document) {
  const element = parent.querySelector(selector);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Gives `parent` one child for each [key, item] pair of `entries`.
 * @template Item
 * @param {ParentNode} parent
 * @param {Iterable<[string, Item]>} entries
 * @param {(item: Item) => HTMLElement} createChild
 * @param {(child: HTMLElement, item: Item, key: string) => void} updateChild
 */
function reconcileChildren(parent, entries, createChild, updateChild) {
  const children = new Map(/** @type {HTMLElement[]} */ ([...parent.children]).map((child) => [child.dataset.key, child]));
  for (const [key, item] of entries) {
    const child = children.get(key) ?? parent.appendChild(createChild(item));
    children.delete(key);
    child.dataset.key = key;
    updateChild(child, item, key);
  }
  for (const child of children.values()) child.remove();
}

/** @param {SenderRow} item */
function createSenderRow({ demoIndex }) {
  const template = /** @type {HTMLTemplateElement} */ (document.getElementById('sender-row'));
  const row = /** @type {HTMLElement} */ (template.content.firstElementChild.cloneNode(true));
  const button = row.querySelector('button');
  button.hidden = demoIndex === undefined;
  button.addEventListener('click', () => fetch(`demo/seeders/${demoIndex}/kill`, { method: 'POST', body: '' }));
  return row;
}

/**
 * @param {SenderRow} item
 * @param {string} streamState
 */
function getSenderState({ sender, isKilled }, streamState) {
  if (isKilled) return 'killed';
  if (!sender) return 'idle';
  if (sender.is_suspected || streamState === 'no_seeder') return 'silent';
  return IDLE_STREAM_STATES.includes(streamState) ? 'idle' : 'active';
}

/** @param {Statistics} statistics */
function renderSenders({ state: streamState, senders = [], demo_seeders: demoSeeders = [] }) {
  /** @type {Map<string, SenderRow>} */
  const rows = new Map(
    demoSeeders.map((seeder, demoIndex) => [seeder.address, { demoIndex, isKilled: !seeder.is_running }]));
  for (const sender of senders) rows.set(sender.address, { ...rows.get(sender.address), sender });
  const activeSenders = senders.filter((sender) => getSenderState(rows.get(sender.address), streamState) === 'active');
  const totalRate = activeSenders.reduce((sum, sender) => sum + sender.receive_rate_kbps, 0);
  const fullScaleRate = Math.max(1, totalRate / 2, ...senders.map((sender) => sender.receive_rate_kbps));

  reconcileChildren(document.querySelector('#senders'), rows, createSenderRow, (row, item, address) => {
    const { sender } = item;
    const state = getSenderState(item, streamState);
    const rate = state === 'active' ? sender.receive_rate_kbps : 0;
    row.dataset.state = state;
    row.style.setProperty('--color', getColor(address));
    /** @type {HTMLElement} */ (row.querySelector('.meter div')).style.width = `${100 * rate / fullScaleRate}%`;
    row.querySelector('button').disabled = state === 'killed';
    row.querySelector('button').ariaLabel = `Kill seeder ${address}`;
    setText('.address', address, row);
    setText('.rate', state === 'active' ? rate.toFixed(0) : state, row);
    setText('.loss', sender ? `${(100 * sender.loss).toFixed(1)}%` : '–', row);
    setText('.rtt', sender ? `${sender.rtt_ms.toFixed(0)} ms` : '–', row);
  });
  document.getElementById('demo-hint').hidden = demoSeeders.length === 0;
  setText('#rate', (totalRate / 1000).toFixed(1));
  setText('#sender-count', `Mbit/s from ${activeSenders.length} sender${activeSenders.length === 1 ? '' : 's'}`);
}

/**
 * @param {HTMLElement} bar
 * @param {SegmentStatistics} segment
 */
function renderSegment(bar, segment) {
  const counts = Object.entries(segment.received_packet_counts);
  const receivedCount = counts.reduce((sum, [, count]) => sum + count, 0);
  // The last sample of a played segment may predate its last packets.
  const totalCount = segment.state === 'played' ? receivedCount : Math.max(segment.packet_count, receivedCount);
  bar.className = segment.state;
  bar.title = [`Segment ${segment.segment}: ${segment.state} ${segment.skip_reason}`,
               ...counts.map(([address, count]) => `${address}: ${count} packets`)].join('\n');
  reconcileChildren(bar, counts, () => document.createElement('div'), (share, count, address) => {
    share.style.background ||= getColor(address);
    share.style.height = `${100 * count / Math.max(1, totalCount)}%`;
  });
}

/**
 * `statistics` has only a state while the viewer does not answer. `player` is a LivePlayer.
 * @param {Statistics} statistics
 * @param {import('./live_player.js').LivePlayer} player
 */
export function renderStatistics(statistics, player) {
  renderSenders(statistics);
  const { segments = [] } = statistics;
  reconcileChildren(document.querySelector('#segments'), segments.map((segment) => [`${segment.segment}`, segment]),
                    () => document.createElement('li'), renderSegment);
  setText('#delay', statistics.played_count && player.isPlaying ? `${player.delay.toFixed(1)} s` : '–');
  setText('#played', `${statistics.played_count ?? '–'}`);
  setText('#skipped', `${statistics.skipped_count ?? '–'}`);
  document.querySelector('#skipped').classList.toggle('has-skips', statistics.skipped_count > 0);
  const lastSkip = segments.findLast((segment) => segment.state === 'skipped');
  if (lastSkip) setText('#skip-reason', `last: ${lastSkip.skip_reason.replaceAll('_', ' ')}`);
  else if (!statistics.skipped_count) setText('#skip-reason', 'segments');
}

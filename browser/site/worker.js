// Runs the viewer off the page's thread, where neither rendering nor a hidden tab's timer throttling delays it.

import { describePolicyViolation } from './policy_violation.js';
import { SeederNetwork } from './seeder_network.js';
import { ViewerCore } from './viewer_core.js';

// Lets the closing requests leave, which free this viewer's grants at once.
const STOP_DELAY_MS = 100;

/** @type {SeederNetwork} */
let network;
/** @type {ViewerCore} */
let core;
/** @type {ViewerOptions} */
let options;
let nextToken = '';
let switchCount = 0; // Lets the page discard the events that were posted before its latest switch.

/** @param {{message: string}} error */
function postError({ message }) {
  postMessage({ type: 'error', message });
}

addEventListener('error', (event) => postError(event.error ?? event));
addEventListener('unhandledrejection', ({ reason }) => postError(reason));

/** @param {ViewerEvent} event */
function handleEvent({ isIsolated, ...event }) {
  if (event.type === 'status') {
    network.updateContact(isIsolated);
    event.transport = network.transport;
  }
  if (event.type === 'renewal') event.token = nextToken;
  if (event.type === 'renewal' && !event.error) options.token = nextToken;
  postMessage({ ...event, postTime: Date.now(), switchCount }, [event.record.buffer]);
}

// The page posts a name and an argument.
/** @type {Record<string, (argument: any) => void>} */
const COMMANDS = {
  /** @param {ViewerOptions} initialOptions */
  startViewer(initialOptions) {
    options = initialOptions;
    addEventListener('securitypolicyviolation', (event) => (
      postMessage({ type: 'violation', message: describePolicyViolation(event, options) })));
    core = new ViewerCore(options.module, { sendDatagram: (address, payload) => network.sendDatagram(address, payload), handleEvent });
    network = new SeederNetwork(options, core);
    core.startViewer({ ...options, transport: network.transport });
  },
  /** @param {PageConfig} config */
  applyConfig(config) {
    network.applyConfig(config);
    core.setSeeders(config);
  },
  /** @param {string} name */
  switchStream(name) {
    ++switchCount;
    options.stream = name;
    core.switchStream(name);
  },
  /** @param {string} token */
  renewToken(token) {
    // An error ends an instance of the module, so one without a network tries the token first.
    const trialCore = new ViewerCore(options.module, { sendDatagram() {}, handleEvent() {} });
    try {
      trialCore.startViewer({ ...options, transport: network.transport });
      trialCore.renewToken(token);
      trialCore.stopViewer();
    } catch ({ message }) {
      return postMessage({ type: 'renewal', token, error: message });
    }
    core.renewToken(token);
    nextToken = token;
  },
  /** @param {number} durationMs */
  reportStall(durationMs) {
    core.reportStall(durationMs);
  },
  /** @param {{durationMs: number, reason: string}} drop */
  reportDroppedSegment({ durationMs, reason }) {
    core.reportDroppedSegment(durationMs, reason);
  },
  stopViewer() {
    setTimeout(close, STOP_DELAY_MS);
    if (network) core.stopViewer();
  },
};

addEventListener('message', ({ data: [name, argument] }) => COMMANDS[name](argument));

// Runs the viewer off the page's thread, where neither rendering nor a hidden tab's timer throttling delays it.

import { describePolicyViolation } from './policy_violation.js';
import { SessionPool } from './session_pool.js';
import { ViewerCore } from './viewer_core.js';

// Lets the closing requests leave, which free this viewer's grants at once.
const STOP_DELAY_MS = 100;

/** @type {SessionPool} */
let sessions;
/** @type {ViewerCore} */
let core;

/** @param {{message: string}} error */
function postError({ message }) {
  postMessage({ type: 'error', message });
}

addEventListener('error', (event) => postError(event.error ?? event));
addEventListener('unhandledrejection', ({ reason }) => postError(reason));

// The message is the viewer's options with the compiled `module`, or null to stop. Later options are changed settings.
addEventListener('message', ({ data: options }) => {
  if (!options) {
    setTimeout(close, STOP_DELAY_MS);
    return core?.stopViewer();
  }
  if (core) {
    sessions.setCertificates(options.certificates);
    return core.setSeeders(options);
  }
  addEventListener('securitypolicyviolation', (event) => (
    postMessage({ type: 'violation', message: describePolicyViolation(event, options) })));
  sessions = new SessionPool(options.certificates, {
    handleDatagram: (address, payload) => core.receiveDatagram(address, payload),
    handleSessionStart: (address) => core.probeSeeder(address),
  });
  core = new ViewerCore(options.module, {
    sendDatagram: (address, payload) => sessions.sendDatagram(address, payload),
    handleEvent: (event) => postMessage({ ...event, postTime: Date.now() }, { transfer: [event.record.buffer] }),
  });
  core.startViewer(options);
});

// Runs the viewer off the page's thread, where neither rendering nor a hidden tab's timer throttling delays it.

import { SessionPool } from './session_pool.js';
import { ViewerCore } from './viewer_core.js';

// Lets the closing requests leave, which free this viewer's grants at once.
const STOP_DELAY_MS = 100;

let sessions;
const loadedCore = ViewerCore.load({
  sendDatagram: (address, payload) => sessions.sendDatagram(address, payload),
  handleEvent: (event) => postMessage(event, [event.record.buffer]),
});

addEventListener('unhandledrejection', ({ reason }) => postMessage({ type: 'error', message: reason.message }));

// The message is the viewer's options, or null to stop.
addEventListener('message', async ({ data: options }) => {
  const core = await loadedCore;
  if (!options) {
    setTimeout(close, STOP_DELAY_MS);
    return core.stopViewer();
  }
  sessions ??= new SessionPool(options.certificates, {
    handleDatagram: (address, payload) => core.receiveDatagram(address, payload),
    handleSessionStart: (address) => core.probeSeeder(address),
  });
  core.startViewer(options);
});

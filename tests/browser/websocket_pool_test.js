import assert from 'node:assert/strict';
import { test } from 'node:test';
import { WebSocketPool } from '../../browser/site/websocket_pool.js';

const STEP_MS = 100;

/**
 * Returns the longest time from the link's return to an open socket, over outages of 200 to 300 s in which connections fail at once.
 * As in Firefox, each failure multiplies the delay of the next connection by 1.5, from 0.3 s to 60 s.
 */
function measureLongestReturnMs({ mock }) {
  let nowMs = 0;
  mock.method(performance, 'now', () => nowMs);
  mock.timers.enable({ apis: ['setInterval', 'setTimeout'] });
  return Math.max(...[200, 220, 240, 260, 280, 300].map((outageDurationS) => {
    const returnTimeMs = nowMs + 1000 * outageDurationS;
    let [socket, failureTimeMs, delayMs, isOpen] = [null, -Infinity, 200, false];
    globalThis.WebSocket = class {
      static CONNECTING = 0;
      static OPEN = 1;
      readyState = 0;

      constructor() {
        socket = this;
      }

      close() {
        this.readyState = 3;
        this.onclose();
      }
    };
    const pool = new WebSocketPool({});
    while (!isOpen) {
      nowMs += STEP_MS;
      mock.timers.tick(STEP_MS);
      pool.sendDatagram('ws://127.0.0.1', new Uint8Array(1));
      if (socket?.readyState !== 0 || nowMs < failureTimeMs + delayMs) continue;
      isOpen = nowMs >= returnTimeMs;
      [failureTimeMs, delayMs] = [nowMs, Math.min(1.5 * delayMs, 60_000)];
      socket.close();
    }
    return nowMs - returnTimeMs;
  }));
}

test("after a long outage, a socket opens within Firefox's longest delay", (context) => {
  assert.ok(measureLongestReturnMs(context) <= 61_000);
});

test('after a long outage, a socket opens within 10 s in Firefox', { todo: 'each failed connection lengthens its delay' }, (context) => {
  assert.ok(measureLongestReturnMs(context) <= 10_000);
});

import assert from 'node:assert/strict';
import test from 'node:test';
import { setImmediate as runTasks } from 'node:timers/promises';

import './worker_globals.js';
import { HandshakeLimiter } from '../../browser/site/handshake_limiter.js';
import { SessionPool } from '../../browser/site/session_pool.js';

// Handshakes fail at once, as at a closed port. Returns when the first one succeeds, and how many failed before it.
async function simulateOutage(mock, { outageMs = 0, isLinkDown = false, addressCount, hadSessions = false }) {
  const limiter = new HandshakeLimiter(true);
  let [now, failureCount] = [0, 0];
  mock.method(performance, 'now', () => now);
  mock.method(globalThis, 'fetch', async () => assert(!isLinkDown || now >= outageMs));
  for (; now < 60_000; now += 10) {
    for (let address = 0; address < addressCount; ++address) {
      if (now === 0 && hadSessions) limiter.recordEnd(now, address);
      const sessionCount = now === 0 && hadSessions ? addressCount - address - 1 : 0;
      if (!limiter.canStartHandshake(now, address, sessionCount)) continue;
      if (hadSessions ? now >= outageMs : address === addressCount - 1) return { timeMs: now, failureCount };
      ++failureCount;
      limiter.recordStart(now);
      limiter.recordResult(now, address, false);
      limiter.recordEnd(now, address);
    }
    await null;
  }
  return { timeMs: now, failureCount };
}

for (const [outageMs, isLinkDown, maxDelayMs] of [[1000, false, 700], [2000, true, 500], [20_000, true, 1500]]) {
  test(`a handshake follows within ${maxDelayMs} ms of an outage of ${outageMs} ms`, async ({ mock }) => {
    const { timeMs, failureCount } = await simulateOutage(mock, { outageMs, isLinkDown, addressCount: 6, hadSessions: true });
    assert(timeMs - outageMs <= maxDelayMs && failureCount <= 3);
  });
}

test('the page adds no backoff between untried seeders', async ({ mock }) => {
  const { timeMs, failureCount } = await simulateOutage(mock, { addressCount: 10 });
  assert(timeMs <= 3000 && failureCount === 9);
});

for (const [wasLinkDown, expectedCount] of [[true, 3], [false, 1]]) {
  test(`the web server's answer starts ${expectedCount} handshakes without a further datagram`, async ({ mock }) => {
    const [addresses, closers] = [[...'abcdef'], []];
    let [now, isLinkDown, runTimer] = [0, wasLinkDown, () => {}];
    mock.method(performance, 'now', () => now);
    mock.method(globalThis, 'setInterval', (callback) => (runTimer = callback));
    mock.method(globalThis, 'setTimeout', () => {});
    mock.method(globalThis, 'fetch', async () => assert(!isLinkDown || now === 0));
    globalThis.WebTransport = class {
      ready = now === 0 ? Promise.resolve() : new Promise(() => {});
      closed = new Promise((resolve) => closers.push(resolve));
      datagrams = { writable: new WritableStream(), readable: new ReadableStream() };
    };
    const pool = new SessionPool({ first_period_index: 0, period_s: 1e12, sha256: ['00'] }, { handleSessionStart() {}, handleSessionEnd() {} });
    const sendDatagrams = () => runTasks(addresses.forEach((address) => pool.sendDatagram(address, [])));
    await sendDatagrams();
    now = 1000;
    await runTasks(closers.splice(0).forEach((close) => close()));
    await sendDatagrams();
    if (isLinkDown) {
      [isLinkDown, now] = [false, 2000];
      await sendDatagrams();
    }
    runTimer();
    assert.equal(closers.length, expectedCount);
  });
}

test('a silent link gets at most one handshake before a link check', ({ mock }) => {
  mock.method(globalThis, 'fetch', () => new Promise(() => {}));
  const limiter = new HandshakeLimiter(true);
  limiter.recordAnswer(0);
  let startCount = 0;
  for (let address = 0; address < 12; ++address) {
    if (!limiter.canStartHandshake(1000, address, 0)) continue;
    limiter.recordStart(1000);
    ++startCount;
  }
  assert(startCount <= 1, `${startCount} handshakes began`);
});

test('silent seeders get all handshakes once the web server has answered', async ({ mock }) => {
  mock.method(performance, 'now', () => 1030);
  mock.method(globalThis, 'fetch', async () => {});
  const limiter = new HandshakeLimiter(true);
  limiter.recordAnswer(0);
  const startHandshake = (now, address) => limiter.canStartHandshake(now, address, 0) && !limiter.recordStart(now);
  assert(startHandshake(1000, 0));
  await runTasks();
  assert.equal([1, 2, 3, 4, 5, 6].filter((address) => startHandshake(1050, address)).length, 5);
});

test('a web server that stays down delays a handshake by 25 s', async ({ mock }) => {
  mock.method(globalThis, 'fetch', () => Promise.reject(new Error('connection refused')));
  const limiter = new HandshakeLimiter(true);
  limiter.recordAnswer(0);
  limiter.recordEnd(1000, 0);
  let now = 1000;
  for (; now < 60_000 && !limiter.canStartHandshake(now, 0, 0); now += 100) await runTasks();
  assert.equal(now, 26_000);
});

import assert from 'node:assert/strict';
import test from 'node:test';

import { TransportSelector } from '../../browser/site/transport_selector.js';

const STEP_MS = 10;
const STATUS_INTERVAL_MS = 200;
const ISOLATION_TIMEOUT_MS = 1000;
const ROUND_TRIP_COUNTS = { webtransport: 2, websocket: 3 };

// A viewer that keeps one session of the selected transport. `isReachable(now, transport, seederIndex)` is the network.
function simulateViewer({ durationMs, isReachable, rttMs = 30, seederCount = 6, transports = ['webtransport', 'websocket'] }) {
  const listAddresses = (transport) => (
    Array.from({ length: transports.includes(transport) ? seederCount : 0 }, (_, index) => ({ transport, index })));
  const [selections, trials] = [[], []];
  let [now, contactTime, session, handshakes] = [0, -Infinity, null, []];
  const startHandshake = ({ transport, index }) => {
    if (isReachable(now, transport, index)) handshakes.push({ transport, index, time: now + ROUND_TRIP_COUNTS[transport] * rttMs });
  };
  const selector = new TransportSelector({ webtransport: listAddresses('webtransport'), websocket: listAddresses('websocket') }, {
    openSession(address) {
      trials.push({ ...address, time: now });
      startHandshake(address);
    },
    selectTransport: (transport) => selections.push({ transport, time: now }),
  }, 0.5);
  startHandshake({ transport: selector.transport, index: 0 });
  for (; now < durationMs; now += STEP_MS) {
    for (const handshake of handshakes.filter(({ time }) => time <= now)) {
      if (selector.handleSessionStart(now, handshake.transport)) session = handshake;
    }
    handshakes = handshakes.filter(({ time }) => time > now);
    if (session && now >= session.time + rttMs && isReachable(now, session.transport, session.index)) contactTime = now;
    if (now % STATUS_INTERVAL_MS === 0) selector.updateContact(now, now - contactTime >= ISOLATION_TIMEOUT_MS);
  }
  return { selections, trials, transport: selector.transport, hasContact: now - contactTime < ISOLATION_TIMEOUT_MS };
}

const blockUdp = (startTime, endTime) => (now, transport) => transport === 'websocket' || now < startTime || now >= endTime;

for (const [rttMs, maxTrialCount] of [[30, 0], [300, 1], [600, 3]]) {
  test(`WebTransport wins at ${rttMs} ms, after at most ${maxTrialCount} trials`, () => {
    const { selections, trials } = simulateViewer({ durationMs: 60_000, isReachable: () => true, rttMs });
    assert.deepEqual(selections, []);
    assert(trials.length <= maxTrialCount);
  });
}

test('without UDP, WebSocket is selected within 300 ms, and WebTransport is tried about once a minute', () => {
  const { selections, trials } = simulateViewer({ durationMs: 600_000, isReachable: blockUdp(0, Infinity) });
  assert.deepEqual(selections, [{ transport: 'websocket', time: 290 }]);
  assert.equal(trials.filter(({ time }) => time > 300_000).length, 6);
});

test('it leaves WebTransport within 1.5 s of the loss of UDP, and returns', () => {
  const { selections } = simulateViewer({ durationMs: 120_000, isReachable: blockUdp(10_000, 20_000) });
  assert.deepEqual(selections.map(({ transport }) => transport), ['websocket', 'webtransport']);
  assert(selections[0].time <= 11_500 && selections[1].time <= 30_000);
});

test('UDP that keeps failing is used less and less', () => {
  const isReachable = (now, transport) => transport === 'websocket' || now % 10_000 < 7000;
  const { selections } = simulateViewer({ durationMs: 600_000, isReachable });
  assert(selections.filter(({ time, transport }) => time > 300_000 && transport === 'websocket').length <= 6);
});

test('the only live seeder of 60 is found within 5 s', () => {
  for (let liveIndex = 1; liveIndex < 60; ++liveIndex) {
    assert(simulateViewer({ durationMs: 5000, seederCount: 60, isReachable: (...path) => path[2] === liveIndex }).hasContact);
  }
});

test('a long outage of all seeders costs under two trials a second, and its end is seen within a second', () => {
  const { trials, hasContact } = simulateViewer({ durationMs: 101_000, isReachable: (now) => now >= 100_000 });
  assert(hasContact && trials.length < 200);
});

for (const transport of ['webtransport', 'websocket']) {
  test(`a page with only ${transport} makes no trial`, () => {
    const result = simulateViewer({ durationMs: 60_000, isReachable: (now) => now < 30_000, transports: [transport] });
    assert.deepEqual([result.transport, result.trials], [transport, []]);
  });
}

import assert from 'node:assert/strict';
import test from 'node:test';
import { setImmediate as runTasks } from 'node:timers/promises';

import { DatagramWriter } from '../../browser/site/datagram_writer.js';

test('a congested session keeps only the latest requests', async ({ mock }) => {
  const values = [];
  let congestion, endCongestion;
  const writer = new DatagramWriter(new WritableStream({
    write(value) {
      values.push(value);
      return congestion;
    },
  }));
  let timeMs = 0;
  mock.method(performance, 'now', () => timeMs);

  for (let value = 0; value < 5; value++) writer.writeDatagram(value);
  await runTasks();
  congestion = new Promise((resolve) => (endCongestion = resolve));
  for (let value = 5; value < 100; value++, timeMs += 30) writer.writeDatagram(value);
  endCongestion();
  await runTasks();
  assert.deepEqual(values, [0, 1, 2, 3, 4, 5, 98, 99]);
});

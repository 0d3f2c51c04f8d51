import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SILENCE_FORMAT } from '../../web/sample_readers.js';
import { TrackBuffer } from '../../web/track_buffer.js';

globalThis.window = { MediaSource: { isTypeSupported: () => true } };

const SAMPLE_SIZE = 10_000;

// Its SourceBuffer has room for `capacity` samples, and `values` gets the first byte of each.
function makeTrackBuffer(capacity) {
  const [values, errors] = [[], []];
  let sampleCount = 0;
  const source = {
    updating: false,
    appendBuffer(bytes) {
      const count = Math.floor(bytes.length / SAMPLE_SIZE);
      if (sampleCount + count > capacity) throw new DOMException('full', 'QuotaExceededError');
      sampleCount += count;
      for (let index = count; index > 0; --index) values.push(bytes[bytes.length - index * SAMPLE_SIZE]);
      this.updating = true;
    },
    remove() {
      sampleCount = 0;
      this.updating = true;
    },
  };
  const buffer = new TrackBuffer({ addSourceBuffer: () => source }, SILENCE_FORMAT, { handleIdle() {}, handleError: (message) => errors.push(message) });
  const finishUpdates = () => {
    while (source.updating) Object.assign(source, { updating: false }).onupdateend();
  };
  return { buffer, values, errors, finishUpdates };
}

function makeSamples(values) {
  return values.map((value) => ({ format: SILENCE_FORMAT, time: value, decode_time: value, duration: 1, data: new Uint8Array(SAMPLE_SIZE).fill(value) }));
}

test('samples that exceed the quota wait in order for a removal, without an error', () => {
  const { buffer, values, errors, finishUpdates } = makeTrackBuffer(3);
  buffer.appendSamples(makeSamples([0, 1, 2, 3, 4]));
  finishUpdates();
  assert.deepEqual(values, [0, 1, 2]);
  assert.ok(buffer.isIdle && buffer.hasPendingSamples);
  buffer.appendSamples(makeSamples([5]));
  buffer.removeSamples(3);
  finishUpdates();
  assert.deepEqual([values, errors, buffer.hasPendingSamples], [[0, 1, 2, 3, 4, 5], [], false]);
});

test('a seek discards the samples that wait', () => {
  const { buffer, values, finishUpdates } = makeTrackBuffer(1);
  buffer.appendSamples(makeSamples([0, 1]));
  finishUpdates();
  buffer.removeSamples(Infinity);
  buffer.appendSamples(makeSamples([9]));
  finishUpdates();
  assert.deepEqual(values, [0, 9]);
});

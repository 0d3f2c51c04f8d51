import assert from 'node:assert/strict';
import test from 'node:test';

import { SourceSelector } from '../../browser/site/source_selector.js';

// Returns the source after `state` has lasted for `durationMs` since the last played segment.
function selectSource(state, durationMs, { canFallBack = true, hasPlayed = true } = {}) {
  const selector = new SourceSelector(0);
  if (hasPlayed) selector.recordPlay(0, true);
  for (let now = 0; now <= durationMs; now += 200) selector.updateStatus(now, { state, senders: [] }, canFallBack);
  return selector.source;
}

// K is a played keyframe, - another played segment, and x a skip. Returns the index of the one that ends HLS.
function findReturnIndex(letters, hlsState) {
  const selector = new SourceSelector(0);
  selector.selectHls();
  return [...letters].findIndex((letter) => {
    if (letter === 'x') selector.recordSkip();
    else selector.recordPlay(0, letter === 'K', hlsState);
    return selector.source === 'viewer';
  });
}

test('a viewer that has played falls back after 8 s without a seeder', () => {
  assert.equal(selectSource('no_seeder', 7800), 'viewer');
  assert.equal(selectSource('no_seeder', 8000), 'hls');
  assert.equal(selectSource('no_seeder', 60_000, { canFallBack: false }), 'viewer');
});

test('a state that is not about the network causes no fallback', () => {
  for (const state of ['source_stopped', 'ended', 'not_started', 'starting']) assert.equal(selectSource(state, 60_000), 'viewer');
  assert.equal(selectSource('starting', 8000, { hasPlayed: false }), 'hls');
});

test('a moving HLS picture is left only at a keyframe of a steady viewer', () => {
  assert.equal(findReturnIndex('KxK-xK---K', 'playing'), 9);
});

test('a stalled HLS picture is left at the first keyframe, and a paused one never', () => {
  assert.equal(findReturnIndex('x-K', 'stalled'), 2);
  assert.equal(findReturnIndex('KKKK', 'paused'), -1);
});

test('a final playlist is left at the first keyframe, since it cannot have the next stream', () => {
  assert.equal(findReturnIndex('K', 'ending'), 0);
  assert.equal(findReturnIndex('x-K', 'ending'), 2);
});

function createSuspendedSelector() {
  const selector = new SourceSelector(0);
  selector.selectHls();
  selector.recordPlay(0, true, 'stalled', true);
  selector.recordPlay(1000, false, 'stalled', false);
  selector.updateStatus(1000, { state: 'playing', senders: [] }, true);
  assert.deepEqual([selector.source, selector.isHlsSuspended], ['hls', true]);
  return selector;
}

test('a keyframe that repeats HLS media suspends HLS, and a later one ends it', () => {
  const selector = createSuspendedSelector();
  selector.recordPlay(2000, true, 'playing', false);
  assert.deepEqual([selector.source, selector.isHlsSuspended], ['viewer', false]);
});

test('suspended HLS resumes if the viewer stops before its next keyframe', () => {
  for (const [state, now] of [['ended', 1200], ['source_stopped', 1200], ['no_seeder', 9000]]) {
    const selector = createSuspendedSelector();
    selector.updateStatus(now, { state, senders: [] }, true);
    assert.deepEqual([selector.source, selector.isHlsSuspended], ['hls', false], state);
  }
});

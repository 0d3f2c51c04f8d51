import assert from 'node:assert/strict';
import { register } from 'node:module';
import { test } from 'node:test';
import { describePlayback } from '../../web/playback_state.js';
import { SILENCE_FORMAT } from '../../web/sample_readers.js';
import { FakeSourceBuffer, FakeVideo, STEP_MS } from './fake_video.js';
import { makeSegment } from './media_segments.js';

// The build generates the caption library.
const CAPTION_LIBRARY_URL = 'data:text/javascript,export class Cta608Parser { cueSplitAtTime() {} } export function extractCta608DataFromSample() {}';
register(`data:text/javascript,export const resolve = (name, context, resolveNext) =>
  resolveNext(name.endsWith('cml-608.js') && '${CAPTION_LIBRARY_URL}' || name, context)`);
const { LivePlayer } = await import('../../web/live_player.js');

const LIVE_DELAY_MS = 4000;
const AUDIO_FORMAT = { ...SILENCE_FORMAT };

/** A player whose segment `index` is ingested at `getIngestTime(index)`, and arrives `age` seconds later. */
function startPlayback({ getIngestTime = (index) => index, age = 1.1, getFields = () => ({}) } = {}) {
  let [nowMs, index, timer] = [0, 0, null];
  performance.now = () => nowMs;
  globalThis.setTimeout = (callback, delayMs) => {
    assert.ok(delayMs > 0, 'the writer has reported an error');
    timer = { callback, timeMs: nowMs + delayMs };
  };
  const [video, cueIds, jumpDurations] = [new FakeVideo(), [], []];
  const player = new LivePlayer(video, {
    lastFrame: {}, handleCue: (cue) => cueIds.push(cue.event_id), handleJump: (_, duration) => jumpDurations.push(duration),
  });
  const appendNextSegment = () => {
    const ingestTimeMs = 1000 * getIngestTime(index);
    const fields = getFields(index);
    const segment = makeSegment(fields.time ?? index, {
      number: index++, program_time_ms: ingestTimeMs, live_delay_ms: LIVE_DELAY_MS, presentationTime: ingestTimeMs + LIVE_DELAY_MS, ...fields,
    });
    for (const frame of segment.video_frames) frame.data = new Uint8Array(1);
    for (const frame of segment.audio_tracks[0].frames) Object.assign(frame, { data: new Uint8Array(1), format: AUDIO_FORMAT });
    player.appendSegment(segment);
  };
  const runUntil = (time) => {
    while (nowMs < 1000 * time) {
      nowMs += STEP_MS;
      video.advanceStep();
      while (1000 * (getIngestTime(index) + age) <= nowMs) appendNextSegment();
      if (timer.timeMs <= nowMs) timer.callback();
    }
  };
  return { video, player, cueIds, jumpDurations, runUntil };
}

function makeCueFields(index) {
  return { cues: [{ time: index + 0.5, data: [index], event_id: index }] };
}

test('each seek to one position writes its media anew, once', () => {
  const { video, player, runUntil } = startPlayback();
  for (const time of [15, 25, 35]) {
    runUntil(time);
    FakeSourceBuffer.clearCount = 0;
    video.currentTime = 6.5;
    runUntil(time + 1);
    assert.equal(FakeSourceBuffer.clearCount, 2);
    assert.ok(player.isReplaying && player.isPlaying && Math.abs(video.currentTime - 7.5) < 0.2);
  }
});

test('a jump reports the cues that it passes over, and a replay reports them again', () => {
  const { video, player, cueIds, jumpDurations, runUntil } = startPlayback({ getFields: makeCueFields });
  runUntil(6);
  video.pause();
  runUntil(10);
  video.play();
  runUntil(12);
  assert.equal(jumpDurations.length, 1);
  assert.deepEqual(cueIds.splice(0), [0, 1, 2, 3, 4, 5, 6, 7]);
  player.seekBehindLive(6);
  runUntil(14);
  player.seekBehindLive(0);
  runUntil(15);
  assert.deepEqual(cueIds, [2, 3, 8, 9, 10]);
});

test('an element that ends reports each cue up to the end of the stream once', () => {
  const cues = [4.9, 4.96, 5, 9].map((time, index) => ({ time, data: [index], event_id: index }));
  const { video, player, cueIds, runUntil } = startPlayback({
    getIngestTime: (index) => (index < 5 ? index : Infinity), getFields: (index) => (index === 4 ? { cues } : {}),
  });
  runUntil(8.5);
  player.endMedia();
  assert.deepEqual(cueIds, []);
  Object.assign(video, { paused: true, ended: true });
  runUntil(12);
  assert.deepEqual(cueIds, [0, 1, 2]);
});

test('a pause before the first picture holds that picture until play is called', () => {
  for (const pauseTime of [0, 2]) {
    const { video, player, runUntil } = startPlayback();
    runUntil(pauseTime);
    player.pausePlayback();
    runUntil(10);
    assert.ok(player.isPaused && video.currentTime < 0.1);
    video.play();
    runUntil(12);
    assert.ok(player.isReplaying && Math.abs(video.currentTime - 2) < 0.2);
  }
});

test('an input that catches up at 1.5 times real time is followed by the rate alone', () => {
  const { player, jumpDurations, runUntil } = startPlayback({ getIngestTime: (index) => index - Math.min(Math.max(index - 10, 0), 27) / 3 });
  runUntil(50);
  assert.deepEqual(jumpDurations, []);
  assert.ok(player.delay < LIVE_DELAY_MS / 1000);
});

test('a step of the timestamps by 8 s costs no picture and no delay', () => {
  const getFields = (index) => ({ time: index + (index >= 10 ? 8 : 0), duration_ms: index === 9 ? 9000 : 1000 });
  const { video, jumpDurations, runUntil } = startPlayback({ getFields });
  runUntil(16);
  assert.deepEqual(jumpDurations, []);
  assert.ok(Math.abs(16 - video.currentTime - 3.84) < 0.1);
});

test('pictures that lack their keyframe are reported, except before the first picture', () => {
  const makeOrphanFields = (time) => ({ video_frames: makeSegment(time).video_frames.map((frame) => ({ ...frame, is_keyframe: false })) });
  const fields = {
    0: { video_frames: [], omitted_video_duration: 1 },
    5: { is_break: true, video_frames: [], omitted_video_duration: 0.96 },
    10: { is_break: true, ...makeOrphanFields(10) },
  };
  const { jumpDurations, runUntil } = startPlayback({ getFields: (index) => fields[index] ?? {} });
  runUntil(18);
  assert.deepEqual(jumpDurations.map((duration) => duration.toFixed(2)), ['0.96', '1.00']);
});

test('the first segment of a new source repeats no media, whatever the live delay', () => {
  const { player, runUntil } = startPlayback();
  runUntil(40.5);
  const listRepeats = () => [10, 35, 39.5, 40, 45].map((time) => player.repeatsPreviousSource({ program_time_ms: 1000 * time, live_delay_ms: 30_000 }));
  assert.ok(!listRepeats().includes(true));
  player.changeSource();
  assert.deepEqual(listRepeats(), [true, true, true, false, false]);
});

test('audio that arrives after its picture has a notice', () => {
  for (const [audioLag, age, hasNotice] of [[0.7, 3.8, false], [2, 1.1, false], [2, 3.8, true], [4, 1.1, true]]) {
    const { player, runUntil } = startPlayback({ age, getFields: (index) => ({ audioLag: index < 20 ? audioLag : 0 }) });
    runUntil(19);
    assert.equal(describePlayback({ state: 'playing' }, player).notice.includes('audio arrives'), hasNotice, `audioLag ${audioLag}, age ${age}`);
    runUntil(30);
    assert.equal(describePlayback({ state: 'playing' }, player).notice, '');
  }
});

test('only the sound plays in a long pause before a keyframe with a lead-in, and the picture continues there', ({ mock }) => {
  const addSourceBuffer = mock.method(window.MediaSource.prototype, 'addSourceBuffer');
  const getFields = (index) => {
    if (index >= 10 && index < 13) return { is_break: index === 10, video_frames: [] };
    const { video_frames: frames } = makeSegment(index);
    if (index === 13) frames[0].lead_in = [new Uint8Array(1)];
    return { video_frames: frames };
  };
  const { video, player, runUntil } = startPlayback({ getFields, age: 0.5 });
  const hasVideoAt = (position) => {
    runUntil(position + 3.84);
    assert.ok(player.isPlaying && Math.abs(video.currentTime - position) < 0.3, `position ${position}`);
    const { calls } = addSourceBuffer.mock;
    return calls.some((call) => call.this === calls.at(-1).this && call.arguments[0].startsWith('video'));
  };
  assert.deepEqual([9.5, 11, 12.5, 13.6].map(hasVideoAt), [true, false, false, true]);
});

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { AudioSelector } from '../../web/audio_selector.js';
import { MediaTimeline } from '../../web/media_timeline.js';
import { AudioReader, SILENCE_FORMAT, VideoReader } from '../../web/sample_readers.js';

globalThis.window = { MediaSource: { isTypeSupported: (type) => !type.includes('ac-3') } };

const VIDEO_FORMAT = { codec: 'avc1.42E01E', width: 16 };
const AUDIO_DURATION = 0.02;

/** One second from `time`. `tracks` has the codec of each audio track, or null for one without packets. */
function makeSegment(time, { tracks = ['mp4a.40.2'], audioLag = 0, frameSize = 1, ...fields } = {}) {
  const makeFrames = (count, duration, start, makeFields) => Array.from({ length: count }, (_, index) => (
    { time: start + index * duration, decode_time: start + index * duration, duration, ...makeFields(index) }));
  return {
    start_time: time,
    video_frames_before_break: [],
    video_frames: makeFrames(25, 0.04, time, (index) => ({ format: VIDEO_FORMAT, is_keyframe: index === 0, data: { length: frameSize } })),
    audio_tracks: tracks.map((codec, id) => ({
      id, codec, language: ['eng', 'spa'][id], is_active: codec !== null, frames: makeFrames(codec ? 50 : 0, AUDIO_DURATION, time - audioLag, () => ({ format: { codec }, data: id })),
    })),
    cues: [],
    ...fields,
  };
}

function makeTimeline(segments) {
  const timeline = new MediaTimeline();
  for (const segment of segments) timeline.appendSegment(segment);
  return timeline;
}

function assertNoHoles(samples, end) {
  samples.forEach((sample, index) => index > 0 && assert.ok(Math.abs(sample.time - samples[index - 1].time - samples[index - 1].duration) < 1e-6));
  assert.ok(Math.abs(samples.at(-1).time + samples.at(-1).duration - end) < 0.03);
}

/** Returns the track of the audio at each position, or 'silence'. */
function listAudioSources(samples, positions) {
  return positions.map((position) => samples.find(({ time }) => time > position)).map(({ format, data }) => (format === SILENCE_FORMAT ? 'silence' : data));
}

test('breaks and unflagged jumps leave no hole in either track', () => {
  const timeline = makeTimeline([[500, false], [501, false], [1, true], [900, false], [3, false]].map(([time, isBreak]) => (
    makeSegment(time, { is_break: isBreak, audioLag: 0.3 }))));
  assertNoHoles(new VideoReader(timeline.findKeyframe(0)).readSamples(Infinity), 5);
  const samples = new AudioReader(timeline, new AudioSelector(timeline), 0).readSamples(Infinity, 0);
  assertNoHoles(samples, 4.7);
  assert.deepEqual(listAudioSources(samples, [0.8, 1.8, 2.1]), [0, 'silence', 0]);
});

test('late audio is awaited until the element needs it, and then stays in step', () => {
  const timeline = makeTimeline([makeSegment(0, { audioLag: 0.5 })]);
  const reader = new AudioReader(timeline, new AudioSelector(timeline), 0);
  const samples = reader.readSamples(Infinity, 0);
  assertNoHoles(samples, 0.5);
  samples.push(...reader.readSamples(Infinity, 0.8));
  timeline.appendSegment(makeSegment(1, { audioLag: 0.5 }));
  samples.push(...reader.readSamples(Infinity, 0));
  assertNoHoles(samples, 1.5);
  assert.deepEqual(listAudioSources(samples, [0.6, 0.9]), ['silence', 0]);
});

test('the preferred language plays while it has packets that the browser decodes', () => {
  const aac = 'mp4a.40.2';
  const timeline = makeTimeline([[aac, aac], [aac, null], [aac, 'ac-3'], ['ac-3', null], [aac, aac]].map((tracks, time) => makeSegment(time, { tracks })));
  const selector = Object.assign(new AudioSelector(timeline), { preference: { language: 'spa' } });
  const samples = new AudioReader(timeline, selector, 0).readSamples(Infinity, 0);
  assertNoHoles(samples, 5);
  assert.deepEqual(listAudioSources(samples, [0.5, 1.5, 2.5, 3.5, 4.5]), [1, 0, 0, 'silence', 1]);
  assert.deepEqual(selector.describeAudio(3.5), { unplayable_audio: 'ac-3' });
});

test('it keeps 60 s, or 100 MB', () => {
  for (const [frameSize, duration] of [[20_000, 60], [100_000, 40]]) {
    const timeline = makeTimeline(Array.from({ length: 200 }, (_, time) => makeSegment(time, { frameSize })));
    assert.equal(Math.round(timeline.end - timeline.start), duration);
    assert.ok(timeline.findKeyframe(timeline.start).time <= timeline.start + 1e-6);
    assert.ok(timeline.keyframes.length <= duration + 7 && timeline.audioFrames.get(0).length <= 50 * (duration + 7));
  }
});

test('no lead-in lies within a second of position 0, where Chromium would show it', () => {
  const makeOpenGops = (time, idrIndex) => {
    const segment = makeSegment(time);
    segment.video_frames.forEach((frame, index) => index % 10 === 0 && Object.assign(frame, { is_keyframe: true, lead_in: index === idrIndex ? undefined : ['gray'] }));
    return segment;
  };
  const audioSegment = makeSegment(499.5, { video_frames: [] });
  for (const segments of [[makeOpenGops(500)], [audioSegment, makeOpenGops(500)], [makeOpenGops(500, 0)]]) {
    const { keyframes } = makeTimeline([...segments, makeOpenGops(501)]);
    assert.ok(keyframes[0].time < 1.6 && keyframes.length >= 3);
    for (const keyframe of keyframes.filter((frame) => frame.lead_in)) assert.ok(new VideoReader(keyframe).readSamples(Infinity)[0].time >= 1);
  }
});

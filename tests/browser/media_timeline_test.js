import assert from 'node:assert/strict';
import { test } from 'node:test';
import { AudioSelector } from '../../web/audio_selector.js';
import { MediaTimeline } from '../../web/media_timeline.js';
import { AudioReader, SILENCE_FORMAT, VideoReader } from '../../web/sample_readers.js';
import { makeSegment } from './media_segments.js';

globalThis.window = { MediaSource: { isTypeSupported: (type) => !type.includes('ac-3') } };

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

function countLinkedFrames(frame) {
  let count = 0;
  for (; frame; frame = frame.next) ++count;
  return count;
}

test('a frame that a reader has kept links to no later ones after its eviction', () => {
  const segments = Array.from({ length: 200 }, (_, time) => makeSegment(time));
  const timeline = makeTimeline(segments.slice(0, 2));
  const reader = new VideoReader(timeline.findKeyframe(0));
  reader.readSamples(Infinity);
  for (const segment of segments.slice(2)) timeline.appendSegment(segment);
  for (const { video_frames: frames, audio_tracks: [track] } of segments.slice(0, 130)) {
    assert.deepEqual([frames[0], frames[24], track.frames[0]].map(countLinkedFrames), [1, 1, 1]);
  }
  assert.ok(reader.isEvicted && !reader.isAtEnd);
  assertNoHoles(new VideoReader(timeline.findKeyframe(timeline.start)).readSamples(Infinity), 200);
});

test('100 MB bound audio alone, and video with any keyframe interval, which a live reader gets whole', () => {
  const audio = makeTimeline(Array.from({ length: 100 }, (_, time) => makeSegment(time, { video_frames: [], size: 4e6 })));
  assert.equal(Math.round(audio.end - audio.start), 25);
  for (const keyframeInterval of [7, 24, 40, 1000]) {
    const timeline = new MediaTimeline();
    const samples = [];
    let reader;
    for (let time = 0; time < 200; ++time) {
      const segment = makeSegment(time, { size: 4e6 });
      segment.video_frames[0].is_keyframe = time % keyframeInterval === 0;
      timeline.appendSegment(segment);
      samples.push(...(reader ??= new VideoReader(timeline.keyframes[0])).readSamples(Infinity));
      assert.ok(countLinkedFrames(timeline.keyframes[0]) <= 25 * 25 + 1 && timeline.keyframes[0].time <= timeline.start + 1e-6);
    }
    assertNoHoles(samples, 200);
  }
});

test('an audio failure silences only its own interval of its own track', () => {
  const timeline = makeTimeline(Array.from({ length: 60 }, (_, time) => makeSegment(time, { tracks: ['mp4a.40.2', 'mp4a.40.2'] })));
  const selector = new AudioSelector(timeline);
  const listSources = (positions) => listAudioSources(new AudioReader(timeline, selector, 0).readSamples(Infinity, 0), positions);
  for (const position of [8, 15, 23, 37]) selector.suspendAudio(position);
  assert.deepEqual(listSources([2, 7.5, 8.2, 8.6, 37.2, 37.6]), [0, 0, 'silence', 0, 'silence', 0]);
  assert.deepEqual(selector.describeAudio(37.2), { audio_codec: 'mp4a.40.2' });
  selector.preference = { language: 'spa' };
  assert.deepEqual(listSources([8.2]), [1]);
});

test('audio that keeps failing is reported, and tried again every 8 s', () => {
  const selector = new AudioSelector(makeTimeline(Array.from({ length: 60 }, (_, time) => makeSegment(time))));
  let position = 1;
  for (let count = 0; position < 50; ++count) {
    selector.suspendAudio(position);
    const { end } = selector.findSuspension(position);
    assert.ok(end - position <= 8 && count < 13);
    position = end;
  }
  assert.equal(selector.describeAudio(20).has_audio_failed, true);
});

test('a pending cue outlasts a skip, and not a restart of the encoder', () => {
  const listCueTimes = (nextTime, nextProgramTimeS) => makeTimeline([
    makeSegment(100, { program_time_ms: 0, cues: [{ time: 102, data: [1] }, { time: 130, data: [2] }] }),
    makeSegment(nextTime, { program_time_ms: 1000 * nextProgramTimeS, is_break: true, cues: nextTime > 100 ? [{ time: 130, data: [2] }] : [] }),
  ]).cues.map(({ time }) => Math.round(time));
  assert.deepEqual(listCueTimes(103, 3), [1, 28]);
  assert.deepEqual(listCueTimes(120, 20), [1, 11]);
  assert.deepEqual(listCueTimes(1, 3), []);
  assert.deepEqual(listCueTimes(120, 3), [11]);
});

/** Returns the segments of a continuous feed, whose timestamps step by `step` at 4 s. Its audio is muxed `audioLag` late. */
function makeSteppedSegments(step, audioLag, fields) {
  return Array.from({ length: 12 }, (_, index) => {
    const segment = makeSegment(100 + index, { audioLag, program_time_ms: 1000 * index, ...index === 4 && fields });
    for (const frame of [...segment.video_frames, ...segment.audio_tracks[0].frames].filter(({ time }) => time > 104 - 1e-6)) {
      Object.assign(frame, { time: frame.time + step, decode_time: frame.decode_time + step });
    }
    return { ...segment, start_time: segment.video_frames[0].time };
  });
}

function measureSilence(timeline) {
  const samples = new AudioReader(timeline, new AudioSelector(timeline), 0).readSamples(Infinity, 0);
  return samples.filter(({ format }) => format === SILENCE_FORMAT).reduce((sum, { duration }) => sum + duration, 0);
}

test('audio of the previous clip that follows a break plays before it, and does not displace the next clip', () => {
  for (const step of [-0.8, -4, -8, -30, 30]) {
    for (const audioLag of [0.1, 0.5, 0.9]) {
      const timeline = makeTimeline(makeSteppedSegments(step, audioLag, { is_break: true }));
      assert.ok(measureSilence(timeline) < 0.05 && Math.abs(timeline.end - 12) < 0.01, `step ${step}, audioLag ${audioLag}`);
    }
  }
});

test('a clip whose audio is absent or ends early takes no audio from the next clip', () => {
  for (const [audioDuration, nextStart] of [[0, 100], [0, 103], [2, 100], [2, 103]]) {
    for (const audioLag of [0, 0.01, 0.5]) {
      const makeClip = (start, duration) => Array.from({ length: 8 }, (_, index) => (
        makeSegment(start + index, { audioLag, is_break: index === 0, tracks: [index < duration ? 'mp4a.40.2' : null] })));
      const timeline = makeTimeline([...makeClip(100, 8), ...makeClip(100, audioDuration), ...makeClip(nextStart, 8)]);
      const countFrames = (start, end) => timeline.audioFrames.get(0).filter(({ time }) => time > start && time < end).length;
      assert.deepEqual([countFrames(8.1 + audioDuration, 15.9), countFrames(16.005, 23.005)], [0, 350], `${audioDuration}, ${nextStart}, ${audioLag}`);
    }
  }
});

test('a step of the timestamps in which no time passes leaves no hole, and needs no keyframe', () => {
  for (const step of [1.6, 3, 8, 9.5]) {
    for (const audioLag of [-0.3, 0, 0.7]) {
      const segments = makeSteppedSegments(step, audioLag, {});
      // The demultiplexer holds each segment's last frame.
      segments.slice(1).forEach((segment, index) => segment.video_frames.unshift(segments[index].video_frames.pop()));
      segments[4].video_frames[0].duration += step;
      segments[4].video_frames[1].is_keyframe = false;
      segments[2].cues = [{ time: 106 + step, data: [1] }];
      const timeline = makeTimeline(segments);
      const samples = new VideoReader(timeline.findKeyframe(0)).readSamples(Infinity);
      assertNoHoles(samples, 12);
      assert.equal(samples.length, 300);
      assert.ok(measureSilence(timeline) < 0.05 - Math.min(0, audioLag), `step ${step}, audioLag ${audioLag}`);
      assert.equal(Math.round(timeline.cues[0].time), 6);
    }
  }
});

test('a pause of the encoder and a still picture with sound keep their duration', () => {
  assert.equal(Math.round(makeTimeline([0, 4].map((time) => makeSegment(time, { program_time_ms: 1000 * time }))).end), 5);
  const stillSegment = makeSegment(4, { program_time_ms: 1000 });
  stillSegment.audio_tracks[0].frames.unshift(...[1, 2, 3].flatMap((time) => makeSegment(time).audio_tracks[0].frames));
  assert.equal(Math.round(makeTimeline([makeSegment(0, { program_time_ms: 0 }), stillSegment]).end), 5);
});

function countPicturesWithBackwardStep() {
  const segments = makeSteppedSegments(-3, 0, { is_break: true, continues_video: true });
  segments[4].video_frames[0].is_keyframe = false;
  return new VideoReader(makeTimeline(segments).findKeyframe(0)).readSamples(Infinity).length;
}

test('a backward step between keyframes costs no picture', () => {
  assert.equal(countPicturesWithBackwardStep(), 300);
});

test('video that continues through a discontinuity leaves no hole in either track', () => {
  for (const step of [-0.7, -3, -30, 30]) {
    for (const audioLag of [0, 0.5]) {
      const segments = makeSteppedSegments(step, audioLag, { is_break: true, continues_video: true });
      segments[4].video_frames[0].is_keyframe = false;
      const timeline = makeTimeline(segments);
      assertNoHoles(new VideoReader(timeline.findKeyframe(0)).readSamples(Infinity), 12);
      assert.ok(measureSilence(timeline) < 0.05, `step ${step}, audioLag ${audioLag}`);
    }
  }
});

test('the last picture before a break lasts until the keyframe of a later segment', () => {
  for (const breakIndexes of [[4], [4, 5]]) {
    const segments = makeSteppedSegments(-30, 0, {});
    for (const index of breakIndexes) Object.assign(segments[index], { is_break: true, video_frames: [] });
    assertNoHoles(new VideoReader(makeTimeline(segments).findKeyframe(0)).readSamples(Infinity), 12);
  }
});

/** Returns the duration of the pictures that a step of -0.32 s displaces, less that of those reported as omitted. */
function measureUnreportedOmission() {
  const timeline = new MediaTimeline();
  const reportedDuration = makeSteppedSegments(-0.32, 0, {}).reduce((sum, segment) => sum + timeline.appendSegment(segment).omittedDuration, 0);
  return 12 - timeline.videoEnd - reportedDuration;
}

test('a backward step below 0.5 s costs at most its own duration', () => {
  assert.ok(Math.abs(measureUnreportedOmission() - 0.16) < 0.17);
});

test('a backward step below 0.5 s omits no picture unreported', { todo: 'it is no discontinuity' }, () => {
  assert.ok(measureUnreportedOmission() < 0.01);
});

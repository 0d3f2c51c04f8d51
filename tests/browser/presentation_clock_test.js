import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PresentationClock } from '../../web/presentation_clock.js';
import { RateController } from '../../web/rate_controller.js';

const TICK = 0.04;

/**
 * Plays 60 s of a stream whose position 0 is ingested at time 0. Returns the delay and the rate at each tick.
 * @param {{duration?: number, startError?: number, getLiveDelay?: (time: number) => number, getAge?: (index: number) => number,
 *   getLag?: (index: number) => number}} options
 */
function simulatePlayback({ duration = 1, startError = 0, getLiveDelay = () => 4, getAge = () => duration + 0.1, getLag = () => 0.2 }) {
  const [clock, controller] = [new PresentationClock(), new RateController()];
  const ticks = [];
  let [index, position] = [0, NaN];
  for (let now = 0; now < 60; now += TICK) {
    for (; index * duration + getAge(index) <= now; ++index) {
      const [start, liveDelay] = [index * duration, getLiveDelay(now)];
      const ingestJitter = 0.03 * (index * 7 % 5) / 4;
      clock.recordSegment(now, { start, presentationTime: start + ingestJitter + liveDelay, liveDelay, lag: getLag(index), isBreak: index === 0, isPreroll: false });
    }
    if (index === 0) continue;
    position = Number.isNaN(position) ? clock.getLivePosition(now) - startError : position + TICK * controller.rate;
    controller.recordError(clock.getLivePosition(now) - position, clock.rate, now < 3);
    ticks.push({ now, delay: now - position, rate: controller.rate });
  }
  return ticks;
}

for (const duration of [0.1, 0.5, 1]) {
  test(`with segments of ${duration} s, fans who start apart agree after 10 s and keep the rate 1`, () => {
    const ticks = [-0.3, 0, 0.044, 0.29, 2.5].flatMap((startError) => simulatePlayback({ duration, startError })).filter(({ now }) => now > 10);
    const delays = ticks.map(({ delay }) => delay);
    assert.ok(Math.max(...delays) <= 4 && Math.max(...delays) - Math.min(...delays) < 0.1);
    assert.ok(ticks.every(({ rate }) => rate === 1));
  });
}

test('a changed live delay is followed by the rate alone', () => {
  const ticks = simulatePlayback({ getLiveDelay: (time) => (time < 15 ? 4 : time < 35 ? 3 : 3.5) });
  for (const [time, liveDelay] of [[14, 4], [34, 3], [55, 3.5]]) {
    const { delay, rate } = ticks.find(({ now }) => now >= time);
    assert.ok(delay <= liveDelay && delay > liveDelay - 0.25 && rate === 1, `${delay} s at ${time} s`);
  }
});

test('an automatic delay that shrinks by 20 ms a second is followed at one rate', () => {
  const ticks = simulatePlayback({ duration: 0.1, getLiveDelay: (time) => 2 - 0.02 * time }).filter(({ now }) => now > 10);
  assert.ok(ticks.every(({ now, delay, rate }) => Math.abs(delay - (2 - 0.02 * now)) < 0.15 && rate === ticks[0].rate));
});

test('segments that arrive just in time get a margin for the longest audio lag, at a constant rate', () => {
  const ticks = simulatePlayback({ getAge: () => 3.8, getLag: (index) => [0.1, 0.35, 0.2][index % 3] }).filter(({ now }) => now > 12);
  assert.ok(ticks.every(({ delay, rate }) => delay > 3.8 + 0.35 && delay < 4.4 && rate === 1));
});

test('the live position follows a pause of the encoder at its first segment, and not an input that comes in bursts', () => {
  const listLiveDelays = (getIngestTime) => {
    const clock = new PresentationClock();
    return Array.from({ length: 30 }, (_, start) => {
      const now = getIngestTime(start) + 1.1;
      clock.recordSegment(now, { start, presentationTime: getIngestTime(start) + 4, liveDelay: 4, lag: 0.2, isBreak: start === 0, isPreroll: false });
      return Math.round(now - clock.getLivePosition(now));
    }).slice(19, 23);
  };
  assert.deepEqual(listLiveDelays((start) => start + (start >= 20 ? 4 : 0)), [4, 8, 8, 8]);
  assert.deepEqual(listLiveDelays((start) => start + (start % 4 === 0 ? 1 : 0)), [4, 4, 4, 4]);
});

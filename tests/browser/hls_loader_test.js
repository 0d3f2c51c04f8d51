import assert from 'node:assert/strict';
import { register } from 'node:module';
import { test } from 'node:test';
import { parsePlaylist } from '../../browser/site/hls_playlist.js';
import { FakeVideo } from './fake_video.js';
import { makeSegment } from './media_segments.js';

// The build generates the caption library and the demultiplexer, and puts the scripts of web/ beside those of the site.
const MODULE_URLS = {
  'cml-608.js': 'data:text/javascript,export class Cta608Parser { cueSplitAtTime() {} } export function extractCta608DataFromSample() {}',
  'viewer_core.js': 'data:text/javascript,export class ViewerCore { startDemuxer() {} demuxSegment(media, options) { globalThis.demuxOptions = options; } }',
  'segment_record.js': 'data:text/javascript,export const parseRecord = () => globalThis.makeRecord(globalThis.demuxOptions);',
  'cdn_access.js': 'data:text/javascript,export const removeCredentials = (url) => url;',
};
register(`data:text/javascript,${encodeURIComponent(`export const resolve = (name, context, resolveNext) =>
  resolveNext(${JSON.stringify(MODULE_URLS)}[name.split('/').pop()] ?? name, context)`)}`);
const { HlsLoader } = await import('../../browser/site/hls_loader.js');
const { LivePlayer } = await import('../../web/live_player.js');

const START_TIME_MS = 1e12;

/** Returns the start times of the media segments that a player with `mediaDuration` seconds downloads from a playlist that never changes. */
async function listDownloads({ mediaDuration = 3, listStart = 0, hasEnded = true, hasMediaEnded = false, handleJump }) {
  const makeEmptySegment = (time, fields) => makeSegment(time, { video_frames: [], video_codec: '', ...fields });
  const player = new LivePlayer(new FakeVideo(), { lastFrame: {}, handleJump });
  player.destroy(); // It still keeps segments, and plays none.
  for (let time = 0; time < mediaDuration; ++time) {
    player.appendSegment(makeEmptySegment(time, { number: time, program_time_ms: START_TIME_MS + 1000 * time }));
  }
  if (hasMediaEnded) player.endMedia();
  player.changeSource();
  const times = [];
  globalThis.fetch = async (url) => new Response(`${times.push(parseInt(url.split('/').pop()))}`);
  globalThis.makeRecord = ({ isEnd }) => makeEmptySegment(times.at(-1), { is_end: isEnd });
  const entries = [0, 2, 4, 6, 8].map((time) => listStart + time).map((time) => (
    `#EXT-X-PROGRAM-DATE-TIME:${new Date(START_TIME_MS + 1000 * time).toISOString()}\n#EXTINF:2,\n${time}.ts\n`));
  const text = `#EXT-X-TARGETDURATION:2\n${entries.join('')}${hasEnded ? '#EXT-X-ENDLIST' : ''}`;
  const loader = new HlsLoader(player, null, [], (url) => url);
  for (let count = 0; count < 3; ++count) await loader.followPlaylist(parsePlaylist(text, 'https://cdn.example/'), false);
  return times;
}

test('a final playlist that continues the media is played once, from the end of that media', async () => {
  assert.deepEqual(await listDownloads({ mediaDuration: 2 }), [2, 4, 6, 8]);
  assert.deepEqual(await listDownloads({ mediaDuration: 3 }), [4, 6, 8]);
  assert.deepEqual(await listDownloads({ listStart: 10 }), [10, 12, 14, 16, 18]);
});

test('any other playlist that does not advance is not played', async () => {
  for (const options of [{ mediaDuration: 0 }, { listStart: -100 }, { listStart: 100 }, { hasEnded: false }, { hasMediaEnded: true }]) {
    assert.deepEqual(await listDownloads(options), [], JSON.stringify(options));
  }
});

test('the time between the media and the first media segment is reported once', async () => {
  for (const [options, expectedDurations] of [[{ mediaDuration: 2 }, []], [{ mediaDuration: 3 }, [1]], [{ listStart: 10 }, [7]]]) {
    const durations = [];
    await listDownloads({ ...options, handleJump: (position, duration) => durations.push(duration) });
    assert.deepEqual(durations, expectedDurations);
  }
});

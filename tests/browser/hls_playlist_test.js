import assert from 'node:assert/strict';
import { test } from 'node:test';
import { parsePlaylist } from '../../browser/site/hls_playlist.js';

const BASE_URL = 'https://cdn.example/live/stream.m3u8';

function makePlaylist(header, lineEnd = '\n') {
  const entries = [0, 1, 2, 3, 4].flatMap((index) => ['#EXTINF:2.000,', `hls/${index}.ts`]);
  return parsePlaylist(['#EXTM3U', '#EXT-X-TARGETDURATION:2', '#EXT-X-MEDIA-SEQUENCE:70', ...header, ...entries, ''].join(lineEnd), BASE_URL);
}

test('a player joins at EXT-X-START, or three target durations before the end', () => {
  const headers = [[], ['#EXT-X-START:TIME-OFFSET=0'], ['#EXT-X-START:TIME-OFFSET=2.001'], ['#EXT-X-START:PRECISE=NO,TIME-OFFSET=-3']];
  assert.deepEqual(headers.map((header) => makePlaylist(header).startIndex), [2, 0, 1, 3]);
});

test('tags apply to the next segment, also with CRLF', () => {
  const { segments } = makePlaylist(['#EXT-X-DISCONTINUITY', '#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:01.500Z'], '\r\n');
  assert.deepEqual(segments.slice(0, 2), [
    { number: 70, url: 'https://cdn.example/live/hls/0.ts', duration: 2, isBreak: true, programTimeMs: 1500 },
    { number: 71, url: 'https://cdn.example/live/hls/1.ts', duration: 2 },
  ]);
});

test('it names a tag that it cannot follow', () => {
  const tags = ['#EXT-X-KEY:METHOD=NONE', '#EXT-X-KEY:METHOD=AES-128', '#EXT-X-MAP:URI="init.mp4"', '#EXT-X-STREAM-INF:BANDWIDTH=1'];
  assert.deepEqual(tags.map((tag) => makePlaylist([tag]).unsupportedTag), [undefined, 'EXT-X-KEY', 'EXT-X-MAP', 'EXT-X-STREAM-INF']);
});

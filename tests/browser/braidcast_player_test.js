import assert from 'node:assert/strict';
import { register } from 'node:module';
import { test } from 'node:test';

// The build puts the scripts of web/ beside those of the site.
const MODULE_URLS = {
  'codecs.js': 'data:text/javascript,export const listSupportedCodecs = () => ["H.264"];',
  'hls_fallback.js': 'data:text/javascript,export class HlsFallback {}',
  'listener_set.js': new URL('../../web/listener_set.js', import.meta.url).href,
  'live_player.js': 'data:text/javascript,export function LivePlayer() { return globalThis.livePlayer; }',
  'module_loader.js': 'data:text/javascript,export class ModuleLoader { async loadModule() { return {}; } }',
  'playback_state.js': new URL('../../web/playback_state.js', import.meta.url).href,
  'segment_record.js': 'data:text/javascript,export const parseRecord = (record) => record;',
};
register(`data:text/javascript,${encodeURIComponent(`export const resolve = (name, context, resolveNext) =>
  resolveNext(${JSON.stringify(MODULE_URLS)}[name.split('/').pop()] ?? name, context)`)}`);
const { BraidcastPlayer } = await import('../../browser/site/braidcast.js');

test('the end of a stream whose last segment was skipped ends the media, which HLS then does not continue', (context) => {
  const ignoreCall = () => {};
  const endMedia = context.mock.fn();
  const worker = { postMessage: ignoreCall };
  Object.assign(globalThis, {
    window: globalThis,
    document: new EventTarget(),
    Worker: function makeWorker() { return worker; },
    livePlayer: {
      endMedia, destroy: ignoreCall, appendSegment: ignoreCall, setAudioPreference: ignoreCall, repeatsPreviousSource: () => false,
      captionTracks: { selectChannel: ignoreCall },
    },
  });
  const player = new BraidcastPlayer({ localName: 'video' }, { token: '', config: { version: 1, websocket_urls: ['ws://127.0.0.1'] }, lastFrame: {} });
  context.after(() => player.destroy());
  for (const data of [{ type: 'ended' }, { type: 'played', record: { number: 0 } }, { type: 'skipped', segment: 1 }]) worker.onmessage({ data });
  assert.equal(endMedia.mock.callCount(), 0);
  worker.onmessage({ data: { type: 'ended' } });
  assert.equal(endMedia.mock.callCount(), 1);
});

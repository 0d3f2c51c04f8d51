import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CdnAccess } from '../../browser/site/cdn_access.js';
import { ViewerCore } from '../../browser/site/viewer_core.js';

const PLAYLIST_URL = 'https://cdn.example/live/stream.m3u8';

// In place of the WebAssembly module, a credential is the JSON text of the stream that it proves, or of null.
let postMessageEvent;
globalThis.location = { href: 'https://site.example/' };
globalThis.WebAssembly.Instance = class {
  constructor(module, { env }) {
    const memory = { buffer: new ArrayBuffer(256) };
    this.exports = { memory, _initialize() {} };
    postMessageEvent = (message) => env.postEvent(0, new TextEncoder().encodeInto(JSON.stringify({ message }), new Uint8Array(memory.buffer)).written, 0, 0);
  }
};
ViewerCore.prototype.deriveCdnCredential = (token, stream) => postMessageEvent(JSON.stringify(stream));

function getProvenStream(url) {
  return JSON.parse(new URL(url).searchParams.get('credential'));
}

// The origin accepts only proofs of `expectedStream`. With null it is of 0.4.0, and with undefined it accepts nothing.
function mockOrigin(expectedStream) {
  const urls = [];
  globalThis.fetch = async (url) => {
    urls.push(url);
    const stream = getProvenStream(url);
    if (url.includes('credential=') && stream === expectedStream) return { status: 200, headers: new Map() };
    const parameter = typeof expectedStream === 'string' && stream !== null ? `, stream="${expectedStream}"` : '';
    return { status: 401, headers: new Map([['WWW-Authenticate', `Braidcast error=invalid_credential, time=1${parameter}`]]) };
  };
  return urls;
}

test('the page follows an origin from any release and root stream to any other', async () => {
  const access = new CdnAccess(PLAYLIST_URL, 'token', async () => ({}));
  for (const expectedStream of ['league/a', null, 'league/b', '', null, '']) {
    const urls = mockOrigin(expectedStream);
    assert.equal((await access.fetchPlaylist(PLAYLIST_URL, {})).response.status, 200);
    assert.equal(getProvenStream(access.authorizeUrl('https://cdn.example/live/hls/1.ts')), expectedStream);
    urls.length = 0;
    await access.fetchPlaylist(PLAYLIST_URL, {});
    assert.equal(urls.length, 1);
  }
});

test('a token that is refused with and without proofs is invalid', async () => {
  const urls = mockOrigin(undefined);
  const { denial } = await new CdnAccess(PLAYLIST_URL, 'token', async () => ({})).fetchPlaylist(PLAYLIST_URL, {});
  assert.equal(denial, 'invalid_credential');
  assert.equal(urls.length, 3);
});

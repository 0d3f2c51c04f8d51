import assert from 'node:assert/strict';
import { test } from 'node:test';
import { ServerClock } from '../../browser/site/server_clock.js';
import { TokenKeeper } from '../../browser/site/token_keeper.js';
import { TokenRenewer } from '../../browser/site/token_renewer.js';
import { ViewerCore } from '../../browser/site/viewer_core.js';

const HOUR_MS = 3600_000;

// Returns how long before the expiry each request is made. None succeeds.
function listRequestLeads(lifetimeMs, getClockErrorMs) {
  const leadsMs = [];
  let now = 0;
  const renewer = new TokenRenewer(async () => leadsMs.push(lifetimeMs - now), { handleError() {} });
  for (; now < lifetimeMs; now += 200) renewer.checkToken(now, { unixTimeMs: now + getClockErrorMs(now), expiryTimeMs: lifetimeMs, hasExpired: false });
  return leadsMs;
}

test('a clock that is corrected later leaves the renewal at half of a short lifetime', () => {
  for (const errorMs of [NaN, 2 * HOUR_MS, -2 * HOUR_MS]) {
    const leadsMs = listRequestLeads(30_000, (now) => (now < 6000 ? errorMs : 0));
    assert.equal(leadsMs.find((leadMs) => leadMs <= 24_000), 15_000);
  }
});

test('requests begin one to five minutes before the expiry, and a failed one is repeated until shortly before it', () => {
  const leadsMs = listRequestLeads(HOUR_MS, () => 0);
  assert.ok(leadsMs[0] > 59_000 && leadsMs[0] <= 300_000 && leadsMs.at(-1) < 5000, `${leadsMs}`);
});

test("the date is the web server's, or else the stream's", async (context) => {
  const date = new Date(Date.now() + 2 * HOUR_MS).toUTCString();
  for (const [headers, expectedHours] of [[{ Date: date }, 2], [{ Date: date, Age: '900' }, 5], [{}, 5]]) {
    context.mock.method(globalThis, 'fetch', async () => new Response(null, { headers }));
    const clock = new ServerClock(new URL('https://tv.test/viewer.wasm'));
    assert.ok(Number.isNaN(clock.readTimeMs(null)));
    await new Promise(setImmediate);
    clock.readTimeMs(Date.now() + 5 * HOUR_MS);
    assert.equal(Math.round((clock.readTimeMs(null) - Date.now()) / HOUR_MS), expectedHours);
  }
});

test("without fetchToken, the next token's expiry is compared with the web server's date", async (context) => {
  const headers = { Date: new Date(Date.now() + 2 * HOUR_MS).toUTCString() };
  context.mock.method(globalThis, 'fetch', async () => new Response(null, { headers }));
  context.mock.method(ViewerCore, 'readTokenClaims', (module, token) => ({ expiry_s: Number(token) }));
  for (const [expiryTimeMs, expected] of [[Date.now() + HOUR_MS, true], [Date.now() + 3 * HOUR_MS, false], [0, false]]) {
    const keeper = new TokenKeeper('0', undefined, {});
    keeper.beginRenewal(null, `${expiryTimeMs / 1000}`, {});
    assert.equal(await keeper.hasNextTokenExpired(), expected);
  }
});

"""HandshakeLimiter in virtual time, with handshakes that fail at once, as at a closed port."""
import pytest

# Returns when the first handshake after an outage succeeds, and how many failed before it.
OUTAGE_SCRIPT = """
    const [outageMs, isLinkDown, addressCount, hadSessions, done] = arguments;
    const { HandshakeLimiter } = await import('./handshake_limiter.js');
    const limiter = new HandshakeLimiter(true);
    let [now, failureCount] = [0, 0];
    performance.now = () => now;
    window.fetch = async () => { if (isLinkDown && now < outageMs) throw new Error(); };
    const addresses = [...Array(addressCount).keys()];
    for (; now < 60000; now += 10) {
      for (const address of addresses) {
        if (now === 0 && hadSessions) limiter.recordEnd(now, address);
        const sessionCount = now === 0 && hadSessions ? addressCount - address - 1 : 0;
        if (!limiter.canStartHandshake(now, address, sessionCount)) continue;
        if (hadSessions ? now >= outageMs : address === addressCount - 1) return done([now, failureCount]);
        ++failureCount;
        limiter.recordStart(now);
        limiter.recordResult(now, address, false);
        limiter.recordEnd(now, address);
      }
      await null;
    }
    done([now, failureCount]);"""

# Six sessions end. Returns how many handshakes are pending after the web server's first answer.
LINK_ANSWER_SCRIPT = """
    let [isLinkDown, done] = arguments;
    const { SessionPool } = await import('./session_pool.js');
    const [addresses, closers, never] = [[...'abcdef'], [], new Promise(() => {})];
    let [now, runTimer] = [0, () => {}];
    performance.now = () => now;
    window.setInterval = (callback) => (runTimer = callback);
    window.fetch = async () => { if (isLinkDown && now > 0) throw new Error(); };
    window.WebTransport = class {
      ready = now === 0 ? Promise.resolve() : never;
      closed = new Promise((resolve) => closers.push(resolve));
      datagrams = { writable: new WritableStream(), readable: new ReadableStream() };
    };
    const certificates = { first_period_index: 0, period_s: 1e12, sha256: ['00'] };
    const pool = new SessionPool(certificates, { handleSessionStart() {} });
    const runTasks = () => new Promise((resolve) => setTimeout(resolve));
    const sendDatagrams = () => runTasks(addresses.forEach((address) => pool.sendDatagram(address, [])));
    await sendDatagrams();
    now = 1000;
    await runTasks(closers.splice(0).forEach((close) => close()));
    await sendDatagrams();
    if (isLinkDown) {
      [isLinkDown, now] = [false, 2000];
      await sendDatagrams();
    }
    runTimer();
    done(closers.length);"""


def simulate_outage(browser, page_url, *arguments):
    browser.get(page_url + "page.css")
    return browser.execute_async_script(OUTAGE_SCRIPT, *arguments)


@pytest.mark.parametrize("outage_ms, is_link_down, max_delay_ms",
                         [(1000, False, 700), (2000, True, 500), (20_000, True, 1500)])
def test_handshake_follows_soon_after_an_outage(browser, site, outage_ms, is_link_down, max_delay_ms):
    time_ms, failure_count = simulate_outage(browser, site.url, outage_ms, is_link_down, 6, True)
    assert time_ms - outage_ms <= max_delay_ms and failure_count <= 3


def test_page_adds_no_backoff_between_untried_seeders(browser, site):
    time_ms, failure_count = simulate_outage(browser, site.url, 0, False, 10, False)
    assert time_ms <= 3000 and failure_count == 9


@pytest.mark.parametrize("is_link_down, expected_count", [(True, 3), (False, 1)])
def test_link_answer_starts_handshakes_without_a_further_datagram(browser, site, is_link_down, expected_count):
    browser.get(site.url + "page.css")
    assert browser.execute_async_script(LINK_ANSWER_SCRIPT, is_link_down) == expected_count

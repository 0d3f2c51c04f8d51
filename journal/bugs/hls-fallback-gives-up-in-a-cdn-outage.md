# A CDN outage that the buffer covered froze the HLS fallback

Found by an independent test of the clients: an outage of 4 s cost about 7 s.

**Cause.** hls.js retries a playlist after 1 and 2 s, and then stops for good. The buffer played out, and only then did the page begin
its two checks of the playlist, 2 s apart, although the CDN was back. hls.js also omitted a media segment whose connection failed.

**Fix.** It retries both kinds of request every 0.5 s, 16 times. Freezes in Chromium, with a real origin and a stopped nginx, three runs each:

| outage | before | after |
| --- | --- | --- |
| 4 s | 4.0 to 4.1 s | none |
| 7 s | 3.8 to 6.1 s | 1.5 to 3.2 s |
| 15 s | 12.0 to 14.2 s | 12.2 to 14.3 s |

The tester's machine had only a loopback interface. hls.js then takes the browser for offline and retries nothing, which this fix does not change.

**Cost.** For 8 s, each viewer sends a failing CDN two requests a second.

**Test.** `test_hls_fallback_keeps_loading_through_a_cdn_outage`.

# Behind a CDN that checks no links, the player accepted an expired token

Found by an independent test (`hls_player_accepts_expired_token`). Without `fetchToken`, `renewToken` replaced a valid token by an expired one and reported no error.

**Cause.** The check was the first use of `ServerClock`, which returns NaN until its first request has ended. A comparison with NaN is false.

**Fix.** The check awaits `ServerClock.fetchTimeMs`. If the server tells no date, the stream's time stands in, or else the device's.

**Cost.** The first renewal over HLS can wait for one `HEAD` request, for at most 5 s.

**Test.** "without fetchToken, the next token's expiry is compared with the web server's date" in `token_renewer_test.js`.

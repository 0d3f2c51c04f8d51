# The HLS fallback freezes or stays behind after some faults (open)

Found by an independent test of the clients.

| script | effect | cause, from reading |
| --- | --- | --- |
| `hls_fallback_freezes_after_short_cdn_outage` | A freeze of 20 s | hls.js does not repeat a failed playlist request. |
| `hls_fallback_keeps_delay_after_long_stall` | 11 to 17 s of added delay | The restart precedes the backlog, and clears the record of the stall. |
| `hls_fallback_fails_at_change_of_audio_channels` | A freeze of 2 to 4 s | hls.js takes one AAC configuration per media segment. |
| `hls_fallback_fails_at_divided_frame_with_intra_refresh`, `hls_fallback_fails_at_jump_in_open_gop` | Decode errors | The segment adapter handles neither case. |

**Attempt.** de90c20 restarted by the observed state, which cut the first freeze to 8 s and the delay to 5 s, and removed the decode errors.
It was reverted: `test_hls_fallback_returns_to_the_live_edge_after_a_burst_without_a_stall` failed with it, and one of its own tests
timed out in one of five runs. Neither was traced. That commit has the tests, which have yet to become expected failures.

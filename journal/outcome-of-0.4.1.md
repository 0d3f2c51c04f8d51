# The outcome of the bug round for 0.4.1

This list gives the state of the bugs that were recorded for 0.4.0 (6f054a34), and of those that independent tests found before and during the round. A model compiled it from the journal, the
[known issues](../docs/known-issues.md) and the last runs of the reproduction scripts, and ran nothing for it. The IDs start at 101, because older files use those of 0.3.0.

| state | meaning |
| --- | --- |
| fixed | The journal records a fix, and no known issue contradicts it. |
| fixed in part | A change of this round removed some cases or reduced the harm. The rest is open. |
| resisted | The bug is open, and the journal records a failed attempt, a proof or a bound. **This round** or **earlier** says when. A failed attempt does not show that no fix exists. |
| no attempt | The bug is open, and the journal records no attempt in this round, no failed one before it, and no proof. |
| not determined | The sources do not show the state. |

## The recorded bugs of 0.4.0

### Class A: lost data or a wrong answer

| bug | state | evidence |
| --- | --- | --- |
| A101 A takeover in a loop's first iteration | fixed in part | An early copy [now gives a gap](bugs/first-iteration-of-a-loop.md) once the loop repeats. A late copy still repeats media unreported. |
| A102 A copy that is over 12 s late repeats | fixed in part | [The limit is 42 s](bugs/very-late-copy.md), but stays 12 s on loops and in several other cases. |
| A103 Plain UDP hides some losses and swaps | resisted | Earlier: [each case equals an intact stream](wrong-answers.md). |
| A104 A backup encoder with another delay | fixed in part | [An undeclared delay has true bounds](bugs/bounds-after-another-encoder.md). A slower encoder still repeats pictures, and a wrong declaration gives wrong bounds. |
| A105 Damage before an SRT or RTP sender | fixed in part | [A loss within a frame is a gap](bugs/loss-before-relay-unreported.md). One that ends at a frame's start is not. |
| A106 A restart on a loop omits 12 s | resisted | This round: [two histories are equal](equal-histories.md). |
| A107 An omitted iteration has no skip | resisted | This round: [two histories are equal](equal-histories.md). |
| A108 ffmpeg loses its last frames over SRT | resisted | Earlier: [ffmpeg never sends them](bugs/srt-discards-received-media.md). The documented URLs now have `linger=2`, which is no fix. |
| A109 Skip reasons blame the device or the link | fixed | The reasons [`late`](bugs/late-skips-blame-the-device.md) and [`congestion`](bugs/congestion-blames-the-link.md) no longer count as such evidence. |
| A110 A duplicated datagram passes for a loss | no attempt | [The earlier filters](input-faults.md) preceded this case, which has no proof. |
| A111 Lost audio is reported a segment late | resisted | Earlier: [two waits were reverted](bugs/gap-follows-the-hole.md). The proof for audio covers only delays under 1.3 s. |
| A112 A viewer joins another pool with the same keys | resisted | This round: [an argument with two histories](pool-tags.md), whose datagrams are not compared. Colliding tags had no attempt. |
| A113 A file repeats a live feed | fixed in part | [It continues a feed that began with its first byte](bugs/file-after-a-live-feed.md). A search for other offsets was undone. |
| A114 A delay is wrong by whole iterations | resisted | This round: [two histories are equal](equal-histories.md). |
| A115 Without state, a file loses its start | resisted | Earlier, and checked in this round: [two histories are equal](equal-histories.md). |
| A116 Skipped sums are wrong within true bounds | resisted | [Earlier](wrong-answers.md) and [this round](equal-histories.md): proofs cover several cases, but not [all that remain](bugs/skip-sums-between-broadcasts.md). |
| A117 The checker misplaces a loop's backlog | fixed | [It uses the arrival time](bugs/checker-misplaced-a-backlog.md). The evidence is another seed than the recorded ones. |
| A118 A stalled reader gets a partial segment | resisted | Earlier: [written bytes cannot be recalled](bugs/stalled-output.md). That does not cover the two identical HTTP players. |
| A119 A split gives later media lower numbers | resisted | This round: [an epoch for each segment](bugs/split-numbers-interleave.md) gave five times the skips. |
| A120 `publish` fails although all was played | resisted | Earlier, and checked in this round: [two histories are equal](equal-histories.md). |
| A121 A power loss takes recorded seconds | fixed in part | [Each segment is flushed](bugs/power-loss-takes-flushed-segments.md), but `played` does not wait for that. |
| A122 Declared encoders have bounds 13 s apart | fixed in part | [That excess is gone](bugs/bounds-after-another-encoder.md). The audit still finds bounds that are 0.4 s too wide. |
| A123 A needless gap after a standby's reconnection | fixed in part | [The audit's case is fixed](bugs/standby-jump-passed-for-a-loop.md). A standby with under 13 s of input still gives such a gap. |
| A124 Two origins' final playlists differ | fixed in part | [The backfill passes one takeover](bugs/backfill-stops-at-a-takeover.md), but not two. |
| A125 A short last segment, a timestamp jump and a cut-off viewer are miscounted | resisted | Earlier: [each has a proof](wrong-answers.md). |
| A126 A `nice` process raises the reported load | resisted | This round: [a prototype](bugs/idle-priority-process-counted-as-load.md) took 120 ms for each pass, and cannot work in a container. |

### Class S: crash, hang or security hole

| bug | state | evidence |
| --- | --- | --- |
| S101 Viewers never start | fixed in part | All start in [the match day at 47% of its size](match-day.md). On [500 machines](test-day-settings.md), 54 did not. |
| S102 Idle connections exclude an RTMP encoder | fixed | [Clients without the key have their own slots](bugs/rtmp-idle-connections.md). |
| S103 A large pool may not recover from a restart | fixed in part | [Its script passes twice](independent-tests.md#scripts-audit-and-searches) on an idle machine. [130 real seeders recovered in about 27 s, and 200 collapsed without a fault](bugs/late-bursts-shrink-and-keep-the-pool-full.md). |
| S104 Pages fall silent in the audit | fixed in part | [Chromium's case was the recorder](bugs/recorders-fall-silent.md). The other two were not reproduced. |
| S105 A confirmed revocation does not apply | resisted | Earlier, and extended in this round: [each case equals a harmless one](bugs/revocations-beyond-reach.md). |
| S106 The seeder key cannot be withdrawn | no attempt | It is a known issue. |
| S107 A revoked token still decrypts | no attempt | Content keys do not rotate. |
| S108 Revocations and viewer limits can be evaded | no attempt | A CDN's check stays optional, and viewers choose their IDs. |
| S109 A flood of handshakes delays browsers | resisted | Earlier, and checked in this round: [a browser equals the flood at its address](bugs/handshake-flood.md). |
| S110 A viewer forces new epochs in a split | resisted | This round: [ignoring its claim](bugs/viewers-stranded-in-an-epoch.md) broke `recovery` and did not stop it. |
| S111 False reports lower a seeder's capacity | fixed in part | [Reports count for each client](bugs/one-client-outvotes-the-audience.md). One token at many addresses, or three lying peers, still succeed. |
| S112 A paused process blocks revocations | fixed | [Servers bypass its lock after 2 s](bugs/revocation-lock-of-paused-process.md). |

### Class B: a broken promise of time, capacity or availability

| bug | state | evidence |
| --- | --- | --- |
| B101 WebSocket skips on the worst link | fixed in part | Fixes of [the pacing](bugs/bbr-paces-at-the-mean-rate.md) and [the viewer](bugs/websocket-viewer-misjudges-its-connections.md) leave 0.1 to 1%, from 1.9%. |
| B102 WebSocket skips on narrow lossy links | fixed in part | [Copies no longer fill such a link](bugs/websocket-copies-most-jobs.md). One with under twice the stream's rate can still skip a tenth. |
| B103 WebSocket skips after a link changes | fixed in part | [A longer route costs less](bugs/websocket-viewer-misjudges-its-connections.md). Fades and crowds still cost a segment. |
| B104 Test day fails | resisted | This round: [two changes saved a third of the skips](test-day-settings.md), and it still fails by a factor of 3,000. |
| B105 A site's loss costs skips on match day | fixed in part | [The ratio is 1.3e-6 at 47% of the size](match-day.md), against a target of 1e-6. The full size has not run. |
| B106 A pool's restart costs browsers segments | fixed in part | [WebTransport skips far less, and WebSocket still skips several](handshake-priority.md). |
| B107 A stall of busy seeders breaks `recovery` | fixed in part | [Fewer seeds fail](bugs/busy-pool-fault-before-a-segment.md). |
| B108 Skips when the only publisher returns | fixed in part | [The last repair round is fixed](bugs/late-publisher.md). Under about 750 ms, a bound applies. |
| B109 A bitrate rise overfills a full pool | fixed in part | [The earlier viewers are served first](bugs/rise-costs-the-earliest-viewers.md), and some still skip. |
| B110 The automatic delay skips at a takeover | no attempt | [A reserve was not built](bugs/automatic-delay-skips-the-start.md). |
| B111 A successor plays media after its deadline | fixed in part | [Its own wait moves no deadline](bugs/backlog-played-after-its-deadline.md). [A new feed after a restart](bugs/new-feed-lost-after-a-restart-of-all-servers.md) and an earlier standby still play late. |
| B112 Omitting possible repeats breaks `recovery` | resisted | This round: [a proof](equal-histories.md) covers 22 of 43 failing scenarios. |
| B113 Skips are reported late | resisted | This round: [one attempt would have caused false skips](bugs/late-reports-after-several-faults.md). |
| B114 Fades cost avoidable segments | resisted | Earlier: [three attempts were not kept](fading-links.md). |
| B115 Skips beside a TCP download | resisted | Earlier: [several rules](fading-links.md) did not restore the former count. |
| B116 Losing UDP after a join costs two segments | no attempt | [A shorter timeout was not tried](page-transports.md). |
| B117 A page is over 4 s behind the ingest | no attempt | The promise [is restored](weakened-tests.md), and the bug is a known issue. |
| B118 The worst link at a delay of 2 or 3 s | resisted | Earlier: [several attempts failed](bugs/recovery-with-few-rounds.md). This round added [a bound](class-b-bugs.md). |
| B119 Narrow links, small caps and falling uplinks | resisted | Earlier: [several attempts failed](bugs/recovery-with-few-rounds.md). |
| B120 A slow stream never starts at a 2 s delay | resisted | Earlier: [a bound](fading-links.md) shows that it needs shorter parts. |
| B121 Skips while a viewer measures a slow link | resisted | Earlier: attempts for [shapers](bugs/catching-up-behind-a-deep-shaper.md) and [slow uplinks](fading-links.md) were not kept. |
| B122 A takeover in a pool at 75% costs a segment | resisted | Earlier: [serving by play time failed](site-loss.md). |
| B123 A restart of a pool at 75% or 91% fails on rare seeds | not determined | The first test [is an ordinary one again](weakened-tests.md) on its four seeds. No fix and no wider run of [either case](full-pool-admission.md) is recorded. |
| B124 Skips after a CPU shortage | fixed in part | [Three feedback loops are fixed](bugs/late-bursts-shrink-and-keep-the-pool-full.md). A shared core still has late skips. |
| B125 An overload outlasts its trigger | fixed in part | [The same fixes](bugs/late-bursts-shrink-and-keep-the-pool-full.md) apply. The script's last run had 11 late skips, where an earlier build had 363. |
| B126 Capacity misses its targets | fixed in part | A core carries [14% more WebTransport viewers](cost-of-fixes.md). The targets for [WebTransport](browser-cost.md) and [WebSocket](websocket-transport.md) are still missed. |
| B127 A slow publisher uplink costs most segments | fixed in part | [A queue of 5 s no longer stops the stream](bugs/deep-uplink-queue-stops-stream.md). [The attempt for one copy](bugs/slow-uplink-stops-small-seeders.md) was not kept. |
| B128 A busy publisher needs 7 s after a pause | resisted | Earlier: [a bound from its heartbeats](bugs/publisher-near-its-cpu-limit.md). |
| B129 Browsers resume late after an outage | resisted | Earlier: [Chromium limits failed handshakes](class-b-bugs.md). |
| B130 The only live seeder of 60 is found slowly | fixed in part | [`watch` finds it within 4 s](bugs/last-live-seeder-found-slowly.md), and Chromium does not. |
| B131 Restoration takes over 2 s | resisted | This round: [a fix saved about 50 ms](bugs/tight-restoration-is-late.md), and a bound explains the rest of the script's case. |
| B132 A half-isolated pool restarts | fixed in part | [`replication` fails on 1 of 8 seeds instead of 5](bugs/draining-seeders-formed-the-quorum.md). `recovery` still fails. |
| B133 Cut-off seeders lower the quorum | resisted | This round: [a bound](bugs/congested-seeder-lowers-the-quorum.md). The related case of one silent seeder is fixed. |
| B134 A second failure in a split | fixed in part | [A stall fails on 1 of 16 seeds instead of 12](bugs/backlog-cutoff-after-a-split.md). [The attempt for a site's restart](class-b-bugs.md) was not kept. |
| B135 A stalled output delays reports | resisted | Earlier: [a bound](class-b-bugs.md). |
| B136 A viewer without CPU time skips at its start | resisted | Earlier: [four attempts failed](bugs/simultaneous-start-skips.md). |
| B137 A viewer exceeds its TCP share | resisted | Earlier: bounds for [a policer](bugs/tcp-share-behind-a-policer.md) and for [jitter](fading-links.md). |

### Class C: the rest

| bug | state | evidence |
| --- | --- | --- |
| C101 The page has no sound for two formats | no attempt | It shows a notice. |
| C102 A lost datagram costs a keyframe interval | no attempt | It is the cost of [not playing a loss](bugs/input-loss-played.md). |
| C103 A firewalled seeder raises no alert | fixed in part | [The alert fires once browsers join](bugs/firewalled-seeder-among-browsers.md). |
| C104 HLS starts without references in a still picture | resisted | Earlier: [two prototypes harmed running players](bugs/join-during-still-picture.md). |
| C105 mpv and x265 lose pictures | resisted | Earlier: [only other bytes help](bugs/players-need-other-bytes.md). |
| C106 Players of the first segment stall | no attempt | [An earlier fix](release-guard.md) left this case out. |
| C107 RTMP refuses simultaneous connections | fixed | [One listener serves all clients](bugs/rtmp-idle-connections.md). |
| C108 A slightly dishonest seeder keeps its traffic | resisted | Earlier: [a further rule gained nothing, and rare corruption has a bound](bugs/slightly-dishonest-seeder.md). |
| C109 Reloads at a seek, WebKit's stalls and the page's CPU time | no attempt | All three are known issues. |
| C110 Viewer limits converge slowly in large pools | fixed in part | [Seeders report to eight counters](bugs/viewer-limit-in-a-large-pool.md), which is too few for 8,000 seeders. |
| C111 Stale documents and committed logs | fixed in part | The claim about Firefox's cost (8f6327fd) and the logs are gone. The journal still names about 50 expected failures that no longer exist. |

### Class T: laxer checks, flaky tests and untraced failures

Rows without a link rest on [the last review of the tests](weakened-tests.md#the-laxer-checks-and-narrowed-promises-of-040).

| bug | state | evidence |
| --- | --- | --- |
| T101 Two flaky end-to-end tests | fixed | One was [a missing log line](bugs/log-kept-a-seeders-former-address.md), and the other [a wrong test](bugs/stalled-player-test-measured-the-allocator.md). |
| T102 The whole audit fails | fixed in part | The undetected mutation is fixed. [The last run](independent-tests.md) again passed 92 of 95, and CI runs none of its expected failures. |
| T103 `make test` fails on two cores | fixed in part | [Two causes are fixed](bugs/tests-on-two-cores.md), and no whole run has passed. |
| T104 Mass skips in benchmarks | no attempt | [They were never traced](cost-of-fixes.md). |
| T105 Scripts without a valid result | fixed in part | Six of the seven CPU-bound scripts and that for Firefox 140 have one. That of S103 has none. |
| T106 The searches predate 0.4.0 | fixed in part | [They ran again](independent-tests.md), but not with browsers. |
| T107 Fixtures were changed until CI passed | no attempt | The fuzzer still has no unknown lag. |
| T108 The checker permits wide bounds | no attempt | No test has the former widths. |
| T109 Former inputs lost their tests | fixed in part | Three have tests again. Unique bytes without timestamps have none. |
| T110 Limits were raised after failures | fixed in part | One is restored, three are expected failures, and two stay raised. |
| T111 Tests pass by their seed | no attempt | They stay as listed. |
| T112 Expected failures have no bounds | fixed | They have upper bounds, and that of the busy pool runs all of its seeds. |
| T113 `lab` on many hosts is milder | fixed in part | [The milder links and settings are deleted](test-day-settings.md). No review of the audit's own changes is recorded. |
| T114 The audit has exemptions | fixed in part | A declared delay has its former width. The others stay. |
| T115 The checker has exemptions | fixed in part | A loop's backlog is fixed, and two have expected failures. Overlapping preroll still passes. |
| T116 The checks of alerts and of screen delay are unreliable | no attempt | They were not run. |
| T117 `load` omits three checks | no attempt | It is a known issue. |
| T118 Safari, phones, OBS and physical network cards are untested | no attempt | The journal records no run with any of them. |
| T119 An idle seeder offers too little | fixed | [Late wakeups no longer limit its capacity](bugs/idle-seeder-offered-little.md). |

### Class N: promises that were narrowed after a failing run

[The same review](weakened-tests.md#the-laxer-checks-and-narrowed-promises-of-040) covers these. A restored promise does not change the product, so a row is only fixed in part while its bug is open.

| promise | state | evidence |
| --- | --- | --- |
| N101 Preroll lasts up to 3 s | fixed in part | It is restored, and B117 is open. |
| N102 A loop's first iteration is exact | fixed in part | It is a known issue again, and A101 is open in part. |
| N103 Skipped sums are within 100 ms | fixed in part | It is restored, and A116 is open. |
| N104 WebSocket viewers notice no more than others | fixed in part | It is restored, and B101 and B103 are open in part. |
| N105 A late standby is exact | fixed in part | It is restored, and A123 is open in part. |
| N106 Another encoder's declared delay counts | fixed | [The declaration decides](bugs/bounds-after-another-encoder.md). |
| N107 A move to WebSocket costs nothing | fixed in part | It is restored, and B116 is open. |
| N108 `live_edge` and `recovery` hold after a restart | fixed in part | Both are known issues. B111 is open in part, and B112 is open. |
| N109 A slow link plays some segments | fixed in part | It is restored, and the bug is a known issue. |
| N110 Test day has 200 viewers on each machine | fixed in part | It is restored, and B104 is open. |
| N111 Three takeovers were exact in 0.3.0 | fixed in part | All are known issues. A113 is open in part, and A106 is open. |

## The findings in 0.4.0

Independent tests showed faults of 0.4.0 with 102 scripts. In their last runs, 96 passed and six showed their fault. A passing script counts as fixed in part if the journal or a known issue records a remaining case.

| section | scripts | fixed | fixed in part | resisted |
| --- | --- | --- | --- | --- |
| Lost and repeated media | 15 | 10 | 4 | 1 |
| Streams in a pool | 10 | 9 | 1 | 0 |
| Access and revocations | 19 | 18 | 1 | 0 |
| The fan's page | 22 | 20 | 2 | 0 |
| RTMP | 7 | 7 | 0 | 0 |
| Reports and health | 9 | 5 | 4 | 0 |
| At the limits | 20 | 6 | 10 | 4 |

These are all that are not fixed, in the order of the sections.

| script | state | evidence |
| --- | --- | --- |
| `new_key_with_earlier_clock_stops_viewers` | fixed in part | [It remains if all seeders lose their state](bugs/new-key-with-an-earlier-clock.md). |
| `moved_bootstrap_seeder_merges_two_pools` | fixed in part | [A seeder that starts with the moved address still merges them](bugs/moved-peer-merges-pools.md). |
| `very_late_copy_repeats_media` | fixed in part | See A102. |
| `file_after_live_feed_repeats_media` | fixed in part | See A113. |
| `split_publishes_later_media_under_lower_numbers` | resisted | This round: see A119. The script fails. |
| `restarted_seeder_lists_no_streams` | fixed in part | [A seeder without `--peers` can list too few](bugs/seeder-without-peers-answers-no-list.md). |
| `old_issuer_key_withdraws_stream_key` | fixed in part | [An edited key still revokes for all streams](bugs/old-issuer-key-revoked-named-streams.md). |
| `hls_fallback_ignores_streams_of_ticket` | fixed in part | [A token for `*` finds no named stream](bugs/page-hls-ignores-streams-of-token.md). |
| `takeover_interrupts_page_sound` | fixed in part | [It remains at a delay of up to 2 s](bugs/takeover-interrupts-page-sound.md). |
| `new_seeder_ends_stream_stopped_alert` | fixed in part | [A rolling restart still ends the default stream's alert](bugs/reported-commit-revived-stopped-stream.md). |
| `status_overcounts_viewers` | fixed in part | [The count still fluctuates by a sixth](bugs/status-count-fluctuates.md). |
| `audience_report_omits_waiting_viewers` | fixed in part | [A viewer whose stream no seeder carries has no session](bugs/waiting-viewers-have-no-session.md). |
| `audience_report_counts_dropped_segments_as_played` | fixed in part | [Segments that are queued at the exit still count](bugs/dropped-segments-count-as-played.md). |
| `round_trip_step_skips_segments` | fixed in part | [The regression is gone](bugs/longer-route-passed-for-a-fade.md), but a step can still cost a segment. |
| `short_segments_stall_distant_publisher` | fixed in part | [The first segments are still late](bugs/short-segments-stall-a-distant-publisher.md). |
| `automatic_delay_skips_start_of_stream` | fixed in part | [A join between two streams still skips](bugs/automatic-delay-ignores-skips-before-the-first-segment.md). |
| `rising_bitrate_overfills_a_full_pool` | fixed in part | See B109. The script passes only in some runs. |
| `returning_publisher_breaks_recovery` | fixed in part | See B108. The script passes only in some runs. |
| `catching_up_publisher_plays_after_the_deadline` | fixed in part | See B111. |
| `pool_restart_breaks_recovery_of_loss_free_browsers` | fixed in part | See B106. |
| `busy_pool_on_lossy_links_breaks_recovery` | fixed in part | See B107. |
| `restart_of_a_busy_pool_skips_segments` | fixed in part | See B107. |
| `overload_outlasts_its_trigger` | fixed in part | See B125. The script fails. |
| `restoration_takes_over_two_seconds` | resisted | This round: see B131. The script fails. |
| `cut_off_seeders_lower_the_quorum` | resisted | This round: see B133. The script fails. |
| `slow_uplink_to_small_seeders_costs_most_segments` | resisted | This round: [ranked parts were not kept](bugs/slow-uplink-stops-small-seeders.md). The script fails. |
| `short_live_delay_skips_on_the_worst_link` | resisted | Earlier: see B118. The script fails. |

Three scripts of earlier releases still fail, for A103, A108 and B130. Three others are outdated and [have tests instead](promise-check.md#tests-for-the-three-outdated-scripts). They are not counted below.

### Findings without a script

Of these 34 observations and leads, 23 are fixed: two of lost media, two of pools, four of access, all nine manual trials of the page, one of RTMP and five of the operator's six trials.

| finding | state | evidence |
| --- | --- | --- |
| A pipe's pause across a timestamp reset reports a false skip | not determined | The journal does not mention it. |
| A loop of 1 s on plain UDP lost 17.6 s | not determined | The journal does not mention it. |
| A waiting viewer knows only its bootstrap seeders | no attempt | [Unsigned addresses were rejected by reasoning](bugs/seeder-without-stream-names-no-members.md). |
| The runbook omits `page-config` after a leaked key | not determined | The journal does not mention it. |
| A return from HLS freezes the picture for 1.7 s | not determined | The journal has no later measurement of it. |
| Late audio is silent without a notice | fixed in part | [It has a notice](bugs/late-audio-without-a-notice.md), and is still silent. |
| MPEG-2 video gives a false notice about AAC | not determined | The journal does not mention it. |
| A pause of the encoder fires critical alerts | fixed in part | [The runbook has steps for it](bugs/runbook-and-examples-fail-in-the-guide.md), and the alerts still fire. |
| A stall of 0.95 s with 50 streams costs 90 skips | not determined | The journal does not mention it. |
| Shed viewers wait while new ones are admitted | resisted | This round: [marking their Hellos did not help](bugs/shed-viewers-return-late.md). |
| An outage of 2.4 s costs a segment at 0.6 Mbit/s | not determined | The journal does not mention it. |

## The finds during the round

[independent-tests.md](independent-tests.md) describes these tests, and lists their untraced leads, which are not counted here. Many finds were regressions of the round's own fixes. An undone fix counts as the fix of its regression.

| tests | finds | fixed | fixed in part | resisted | no attempt |
| --- | --- | --- | --- | --- | --- |
| The first pass | 38 | 33 | 5 | 0 | 0 |
| The changes for bounded work | 3 | 1 | 2 | 0 | 0 |
| The second pass | 33 | 23 | 8 | 1 | 1 |
| The last pass | 34 | 17 | 6 | 3 | 8 |

These are all that are not fixed, in the order of the passes.

| find | state | evidence |
| --- | --- | --- |
| An upgraded origin refuses old credentials | fixed in part | [The page adapts](bugs/origin-upgrade-refused-credentials.md), and printed credentials cannot. |
| A waiting viewer misses a whole stream | fixed in part | [It remains for a broadcast without an end](bugs/awaited-stream-missed-whole.md). |
| A missed broadcast has no gap | fixed in part | [It remains after a restart without state](bugs/missed-broadcast-without-a-gap.md). |
| An overwritten file exits with 0 | fixed in part | [An edit between its first and last MiB still passes](bugs/overwritten-file.md). |
| `revoke` counts a restarted seeder twice | fixed in part | [Two rare cases remain](bugs/revoke-counts-restart-twice.md). |
| A backoff outlasts a CPU shortage | fixed in part | [A long shortage can still cost a keyframe interval](bugs/backoff-outlasts-a-cpu-shortage.md). |
| Repeated outages delay Chromium | fixed in part | [Over about ten in 5 minutes still do](bugs/repeated-outages-throttle-chromium.md). |
| A pool's restart starts a waiting broadcast | fixed in part | [One that reaches the seeders first still starts](bugs/waiting-broadcast-displaces-the-running-one.md). |
| A new broadcast loses its start | fixed in part | [It still can within 2 s of the previous one](bugs/waiting-broadcast-displaces-the-running-one.md). |
| A forward timestamp step omits pictures | fixed in part | [The signed duration still includes the step](bugs/timestamp-step-freezes-the-page.md). |
| A step within a GOP omits pictures | fixed in part | [It remains in HEVC and AV1](bugs/backward-step-freezes-the-page.md). |
| An upgrade undoes a revocation | fixed in part | [One order of commands remains](bugs/upgrade-undoes-a-revocation.md). |
| A live stream's recording is not published | fixed in part | [A longer recording still continues the stream](bugs/recording-after-its-live-stream.md). |
| A restart of all servers drops a new feed | fixed in part | [The feed plays up to 12 s late](bugs/new-feed-lost-after-a-restart-of-all-servers.md). |
| The message budget costs segments | fixed in part | [It still does above a round trip of 1 s](bugs/empty-budget-withholds-jobs.md). |
| A slide show's file repeats its live feed | resisted | This round: [the search was undone](bugs/file-after-a-live-feed.md). |
| A second seeder's fault delays a commit | no attempt | [It is the cost of the higher quorum](bugs/congested-seeder-lowers-the-quorum.md). |
| A new broadcast displaces a match | fixed in part | [It happened in 1 of 8 streams after a restart](bugs/waiting-broadcast-displaces-the-running-one.md). |
| A displaced file resumes without a report | fixed in part | [A recorder that restarts in between reports nothing](bugs/displaced-file-resumed-without-a-report.md). |
| A restarted recorder omits a broadcast's rest | fixed in part | [It remains after a takeover](bugs/restarted-recorder-omits-the-rest-of-a-broadcast.md). |
| It does so after the next broadcast has begun | fixed in part | [The same case remains](bugs/restarted-recorder-omits-the-rest-of-a-broadcast.md). |
| It overstates that rest | fixed in part | [Its estimate can now be too low](bugs/skip-sums-between-broadcasts.md). |
| A splice into an open GOP stalls the page | fixed in part | [Firefox and streams without sound still resume late](bugs/open-gop-splice-stalls-the-page.md). |
| WebSocket skips short segments on a narrow link | resisted | This round: [seven variants were not kept](bugs/websocket-short-segments-skip-on-narrow-link.md). |
| An outage costs a WebSocket viewer a segment | resisted | This round: [linear timeouts did not end it](bugs/websocket-outage-costs-segment.md). |
| A splice shows damaged pictures, **a regression** | resisted | This round: [a second check was measured, and aligned encoders defeat it](bugs/splice-shows-damaged-pictures.md). |
| Firefox returns late over WebSocket | no attempt | [Its cause is traced](bugs/firefox-returns-late-over-websocket.md). |
| A rolling restart ends the default stream's alert | no attempt | [It needs a new field](bugs/reported-commit-revived-stopped-stream.md). |
| A joining WebSocket viewer keeps skipping | no attempt | [It is not traced](bugs/websocket-short-segments-skip-on-narrow-link.md). |
| A join between two streams reports a false skip | no attempt | [Its cause is known by reading](bugs/join-between-two-streams-reports-a-false-skip.md). |
| The automatic delay shrinks while all segments skip | no attempt | [The slow downloads are not traced](bugs/automatic-delay-ignores-skips-before-the-first-segment.md). |
| An outage across a takeover omits a broadcast's rest | no attempt | [It was found too late for a tested fix](bugs/skip-sums-between-broadcasts.md). |
| The pause between two broadcasts counts as skipped | no attempt | [It was found too late for a tested fix](bugs/skip-sums-between-broadcasts.md). |
| A short first segment lowers a recorder's estimate | no attempt | [It is the cost of an earlier fix](bugs/skip-sums-between-broadcasts.md). |

Searches, reviews and CI found further bugs. They have their own files in `bugs/` or their own known issues, and are not counted. Among the open ones, [a short backward step](bugs/short-backward-step-omits-pictures.md) and
[the fluctuating viewer count](bugs/status-count-fluctuates.md) resisted an attempt in this round. [A slow join after a takeover](hostile-classes.md) and [WebSocket behind an overloaded queue](bugs/link-emulator-saturated.md) had none.

## The counts

The groups overlap, because some findings and finds show a recorded bug again. The last row therefore counts entries, and not distinct bugs.

| group | entries | fixed | fixed in part | resisted | no attempt | not determined |
| --- | --- | --- | --- | --- | --- | --- |
| Class A | 26 | 2 | 9 | 14 | 1 | 0 |
| Class S | 12 | 2 | 4 | 3 | 3 | 0 |
| Class B | 37 | 0 | 16 | 17 | 3 | 1 |
| Class C | 11 | 1 | 3 | 3 | 4 | 0 |
| Class T | 19 | 3 | 9 | 0 | 7 | 0 |
| Class N | 11 | 1 | 10 | 0 | 0 | 0 |
| **All recorded bugs** | 116 | 9 | 51 | 37 | 18 | 1 |
| Findings with a script | 102 | 75 | 22 | 5 | 0 | 0 |
| Findings without a script | 34 | 23 | 2 | 1 | 1 | 7 |
| Finds during the round | 108 | 74 | 21 | 4 | 9 | 0 |
| **All entries** | 360 | 181 | 96 | 47 | 28 | 8 |

# Three takeovers weighed evidence that did not apply

Found by `bench/search_scenarios.py --named-stream`, on seeds 3100001 to 3101000 of `continuity` and `copies`. No cause depends on the stream's name. All figures are simulated.

| seed | symptom | cause | fix | test in `ContinuitySeedTest` |
| --- | --- | --- | --- | --- |
| 3100005 | One restart on an RTP loop omitted 14 s with no skip, behind a gap of 0 to 26.75 s. | The fifth iteration passed for a copy that is 14 s late, although the flow was unchanged. | A known lag outweighs irregular timestamps there too. The restart now reports 11 s, within 750 ms. | `RestartOnOneFlowTakesNoLoopForAVeryLateCopy` |
| 3100196 | The skips were 823 ms too long. | Commits from before an encoder's restart had the input's timestamps with other bytes, so a copy passed for another encoder. | Only commits on the predecessor's clock refute a copy. | `CommitsFromBeforeAnEncoderRestartDoNotRefuteACopy` |
| 3100373 | A late RTP standby reported a gap of 0 to 750 ms with nothing missing. | After a loss of its feed, the search took its coverage from the run of the input at lag 0, and the match was in the next run. | It takes the run at the known lag. | `KnownLagProvesAMatchAfterALossOfTheFeed` |

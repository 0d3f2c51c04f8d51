# The page's own seeks lost cues, and immediate cues came early

Found by independent tests (`clients_return_from_hls_loses_cues`, `clients_open_gop_gap_loses_cues`), and the second by a tester's reading.

**Cause.** The player reported only the cues that playback crossed between two readings of the position, and none that a seek passed. A cue without a time got that of its segment's start.

**Fix.** The timeline remembers which cues have been reported. Any progress also reports the earlier ones that have not, whatever moved the position.
Cues before the first picture are exempt. The demultiplexer gives a cue without a time that of the latest frame before it.

**Test.** tests/browser/live_player_test.js and `DemuxerTest.CueWithoutATimeAppliesAtTheFrameBeforeIt`.

**Cues at the end of a stream.** A tester suspected the loss of immediate cues that follow the last picture, whose time they now have. Only the test with a fake element has shown it.
The element pauses at its end, and the player ignored a paused element's position. Now an element that has ended reports the remaining cues up to the end of the media.

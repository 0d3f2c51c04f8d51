# A standby started before the primary after a live stream (partly open)

Found by an independent test of the fixes (`standby_precedes_primary_after_live_stream`). Viewers got the fallback feed and
only the program's last second.

**Cause.** A network feed has no end marker, so a standby on a live feed took the pool's previous stream for an interrupted
one, however old, and did not [wait for the primary](bug-standby-precedes-the-primary.md).

**Fix.** It waits if most seeders report that the epoch has stopped and that its newest commit is over 12 s old
(`SuccessionTest.LiveStandbyLetsThePrimaryStartAfterAStreamWithoutAnEndMarker`).

**Cost.** A standby that starts alone after such an outage publishes 1.7 s later.

**Open.** Within the 12 s, or if the seeders cannot date the commit, the standby still starts at once. It cannot tell a new
stream from a failure, whose takeover must not wait. Expected failure:
`SuccessionTest.KnownIssueLiveStandbyPrecedesThePrimarySoonAfterAStreamWithoutAnEndMarker`.

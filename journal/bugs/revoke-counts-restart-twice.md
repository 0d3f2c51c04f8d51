# `revoke` counted a restarted seeder as two servers

Found by an independent test (`revoke_counts_restarted_seeder_twice`). With one live seeder, which restarted during the command, the status was 0.

**Cause.** A server's ID is random for each process.

**Fix.** The IDs with which one listed address itself accepts submissions count as one server. An ID in the state directory would also cover a restarted peer, but seeders that share a directory could then never confirm together.

**Cost.** It still counts twice if that acceptance is lost while the confirmation arrives, or if the listed seeder cannot save and its only peer restarts.

**Test.** `CountsARestartedServerOnce`.

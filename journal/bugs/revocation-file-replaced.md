# Servers confirmed revocations that their file had lost

Found by an independent test of the operator tools (`revoke_confirms_unsaved_revocation`). After a backup was restored
under running servers, they confirmed and wrote nothing. Damaged files lost revocations with only a warning, and a short
write logged "Success".

**Cause.** A server remembered that it had once written a line.

**Fix.** Its thread compares the file's inode, size and change time with those of its last write, four times a second,
before each confirmation and at the exit. After a change it reads the file and appends what is missing. It also syncs
new directories. A damaged line or UTF-16 stops the start; a line that is only incomplete does not, because a crash
leaves such lines. A file lock was rejected, since a paused process would hold it.

**Cost.** Processes that share a file each read all of it after another's write.

**Test.** `RevocationFileTest`.

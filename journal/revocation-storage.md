# Revocations in SQLite

## Problem

Revocations were lines in an append-only text file. Eleven bug fixes had added a checkpoint file, repair markers, direct
reads and read-back passes, 623 lines in all, and a truncated file could still pass as complete. The cause of that is the
format: an append-only file that lost its end has the bytes of one whose last write was interrupted.

## Options

| option | result |
| --- | --- |
| Sync the checkpoint before each confirmation | Not built. It closes one case and keeps all of the code. |
| SQLite with a write-ahead log | Not built. Committed rows live in a second file, so a copy of the database alone silently lacks them, which is the same bug. |
| One database per process | Not built. It avoids the shared lock, but processes have no lasting identity, so files would accumulate. |
| SQLite with a rollback journal, opened for each pass | Chosen. At rest it is one file, and a restored backup is simply the file of the next pass. |

The cost of the choice is the lock: a process that is paused within a commit stops the confirmations and the starts of others
that share its directory. That costs time and no answer, and packaged services share no directory. Version 0.4.1 [removed that cost](bugs/revocation-lock-of-paused-process.md),
and [checks the whole file](bugs/revocation-confirmed-into-damaged-file.md) before each confirmation.

SQLite alone does not refuse every truncation. It takes an empty file for a new database, and reads the missing end of the last
page as zeros. So the file is created under another name and renamed with its schema, and every transaction first compares
the file's size with the page count. The hash has its own index instead of being the row ID, so that the integrity check
notices a page whose row count was damaged, and a running server compares hashes without reading the records.

A running server no longer repairs a damaged file by itself. It cannot tell damage from a restoration that is still being
copied, and both writing to such a file and renaming it would lose what only the backup has.

It is slightly slower. For 2,000,000 tokens at two seeders (real processes on two cores, three alternating runs each):

| version | `revoke` | a seeder's next start | file |
| --- | --- | --- | --- |
| 0.3.0 | 4.8 to 5.2 s | 1.3 to 1.7 s | 37 MB |
| SQLite | 5.1 to 5.9 s | 1.7 to 1.8 s | 22 MB |

## Migration

Each start imports the text file and leaves it unchanged. Renaming it after the import would save a read, but then an old
backup, a rollback and a 0.3.0 process in the same directory would each need a rule.

I expected the reader to shrink to "take every valid line". It could not: 0.3.0 refused damaged files, and accepting them would
lose revocations silently. I rewrote its rules without the writer, and compared both readers on about 6,000 files that the 0.3.0 writer
produced under random truncations, interrupted writes, zeroed ranges, changed digits, restorations and deleted checkpoints.

| version of the new reader | only 0.3.0 accepts | only the new one accepts |
| --- | --- | --- |
| first | 19 | 1 |
| final | 0 | 1 |

The 19 ended with a marker of another marker, which 0.3.0 wrote by mistake and no test had. My first guess, the marker of an
empty line, was wrong.
The file that only the new reader accepts is an earlier copy whose zeros a server had repaired.

## What cannot be detected

- **A truncated text file without a later checkpoint.** History 1: a server writes lines 1 and 2, and a copy is cut after 200 digits of line 2.
  History 2: it loses power after writing those 200 digits. The directories are equal, and the second must open. The import warns.
- **A revocation that only a stopped server has.** Whether or not its disk has one, it sends nothing.
  `RevocationOfAStoppedServerIsUnobservableUntilItReturns` compares every datagram of both histories. Waiting for every server that ever
  existed would stop the stream after any loss of a machine. A server without saved revocations logs that it depends on the running ones.
- **A dishonest seeder that is the only one to answer `revoke`.** All seeders have one key, so it can compute every datagram that an
  honest seeder would relay from a peer. A publisher's signature would not help, because `revoke` must work while no publisher runs, and the
  seeder can pretend that. `revoke` warns.

The last case had a detectable part, which is fixed. With an honest seeder in the list too, `revoke` stopped at the dishonest one's two
confirmations, even if the submission to the honest one was lost. It now also waits for a second listed address, and each address gets its
own unpredictable submission IDs, so a forged source address confirms nothing. A dead second entry costs 2 s.

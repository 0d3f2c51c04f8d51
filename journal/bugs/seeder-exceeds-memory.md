# Seeders exceeded their memory

Found by independent tests (`refused_streams_exceed_the_memory_limit` and `admitted_streams_exceed_memory_limit`).

**Symptom.** A seeder with 64 MiB peaked at 206 to 224 MiB. Seeders with 256 MiB reached 275 MiB after two rises of a bitrate.

**Cause.** Each retry fetched the whole windows of all refused streams before it measured them. A stream was stopped only above 1.5 times its admitted rate, which could itself take 75%.
The default stream and the process's own memory were not counted.

**Fix.** A refused stream resumes only when the rate that peers report fits. Whatever the rates say, the seeder counts the media that it receives against the room that was left at its last
check, and stops the stream with the largest excess when the windows reach their limit. That limit leaves room for the process, and the zero-copy arenas are sized to what remains. The scripts now peak at 55 and 211 MiB.

**Cost.** A seeder with under 50 MiB admits less than before, and one with 20 MiB nothing. The default stream can be stopped on a seeder that it does not fit. Sessions are still not counted.

**Tests.** `StreamAdmissionTest.StreamThatRisesInSmallStepsStopsAtTheLimit`, `SmallSeederFetchesOnlyWhatFits...`, `DefaultStreamStaysWithinTheMemory...` and a property test in `StreamBudgetTest`.

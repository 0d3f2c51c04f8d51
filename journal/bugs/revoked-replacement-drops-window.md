# Revoking an unused replacement key dropped the window

An independent test reported it as a lead.

**Symptom.** All seeders discarded the stream, and fetched its window again.

**Cause.** A stream left the catalog with its newest certificate, even if the replaced key still published it. The old publisher also ignored any later replacement of its own key, and a
restarted seeder verified its saved final commits with the newest key only. Those two were found by reading.

**Fix.** The stream returns to the replaced key, and a replica stays if that key has signed all that it holds. The publisher accepts the latest issued replacement, and saved commits verify with both keys.

**Cost.** One verification of the window's commits.

**Tests.** `KeyReplacementTest.RevokingAnUnusedReplacementKeepsTheWindowAndAllowsAnother` and `CatalogTest.SavedCommitsOfBothKeysVerify`.

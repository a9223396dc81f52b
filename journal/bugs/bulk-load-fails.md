# `bulk-load-fails`

**Found by** a load on separate machines.

**How it showed.** With no fault, 150 loaders got "the index must grow", and a flood got a false "full".

**Cause.** The pace of inserts began late, lapsed between slow steps, and had a ceiling. A grown log also kept room that data needed.

**Fix.** The keeper paces inserts by the measured speed of its sweep. [Bulk loads](../bulk-loads.md) has the details, and the versions that failed. Reading less of each record and growing further are kept, because they decide how many inserts a sweep can take in.

**Cost.** A client with 1.5 s of waiting inserts refuses that shard's writes as busy. Indexes grow sooner, which shows `resize-on-an-overloaded-server`.

**Test.** `RehashPlan.AnyNumberOfLoadersKeepsToTheSpeedOfASlowSweep`, and the stories `AClientAcceptsOnlyTheInsertsThatItsPaceLetsEnd` and `AFloodNeedsTheRoomOfAGrownLog`.

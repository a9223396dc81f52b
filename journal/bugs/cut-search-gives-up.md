# `cut-search-gives-up`

**Found by** seed 18763 of the cut's model.

**How it showed.** When transactions deleted and created the same keys hundreds of times just before a power cut, a restore gave up its search for a whole cut, and could leave one in part.

**Cause.** The search went back one guess at a time, although a wrong guess shows only after many that have nothing to do with it. It stopped after 100,000 tries.

**Fix.** It returns to the last guess that is to blame, and remembers each set of lives that cannot be dropped together (`archive/cut_search.cpp`). If the files hold no whole cut, the restore tries the other copy, and then refuses and names the keys.

**Cost.** That seed takes 18 ms, but at first nothing bounded the time of the search. A problem of 21 pigeons in 20 holes ran until its test was stopped. The search now takes back no guess after 10^10 steps, which is about 10 s. It then finishes in one sweep, and the restore tries the other copy, or refuses and names the keys.

**Why there is still a search.** A key's versions are linked only from an insert to a delete, and the next insert may take another slot, whose numbers are unrelated. The log has no order and a latch has no count. So a keeper that finds several lives in one pass knows no more of their order than a restore does, and has nothing to record.
Only the clients could link them, if every delete of an archived key left a ghost until the next pass. Deletes would then free no slot in a full cluster, and the files of 0.4.0 and its clients would need the search all the same. That was not built.

**Test.** `ArchiveCut.KeysHaveHundredsOfLivesInOnePass`, `ArchiveCut.TheSearchFindsACutWheneverThereIsOne`, `ArchiveCut.TheSearchEndsWhereItWouldTakeYears` and `ArchiveFiles.WithNoWholeCutAreRefusedByTheirKeys`.

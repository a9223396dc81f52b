# `status-forgets-that-it-is-full`

**Found by** one run of `Admin.FullMemoryRefusesPutsAndLosesNothing`.

**How it showed.** Just after a full shard's home had moved, status said "still counting" and not "FULL", although the next put was refused.

**Cause.** Status took that from the keeper's report, which the new home did not have yet.

**Fix.** It also takes it from the home's epoch word, as clients do.

**Cost.** None.

**Test.** Only that test, which seldom meets the moment. The failure has not been repeated.

# A busy neighbour starved the absent keys of a slow poller

**Found by** an independent test of the anchors (`damage-that-undoes-a-write.md`), which caused it.

**How it showed.** Some keys had been created and deleted 17,000 times, and were now saved often. A client that polled twice a second could neither get nor insert other keys of their buckets.

**Cause.** Those slots had left their anchors, so the client asked their records. Each was gone a poll later, and it started again.

**Fix.** Nobody builds on a damaged slot, so one that has been written or moved meanwhile was sound. The client now reads all such slots again, and only the headers of their records, in one round.

**Cost.** None. It reads less than before.

**Tests.** `tests/repros/slow-poller-starves-beside-a-stray.py`, and the story `ASlowPollerLooksBesideASlotThatHasDrifted`. The script passed one run of five without the fix, and the story fails without it.

# large-shards

**Found by.** An earlier independent test.

**How it showed.** With shards of the brief's size, a killed home gave waits of 3 to 10 s on `7f6d071`, and slow service for 20 to 40 s.

**Cause.** The copy of the index and the turns of the rebuild held folding up, so the log filled.

**Fix.** A keeper's jobs now go in short steps beside folding (`keepers-jobs.md`). The script needs a quiet machine. On a busy one, service held through
none of its three events. It passed its one run on a quiet machine, with a longest wait of 239 ms. One pass is too few, so the bug is open.

**Cost.** None that was measured.

**Test.** `tests/repros/large-shards.py`.

# test-folds-for-a-reservation

**Found by.** A run of CI on a machine with a load of over 100.

**How it showed.** `HalfWrittenStripe.MixesNoOldAndNewBytes` stopped before its fault, because "records that should be only in the logs have been folded". Five tests share that step.
It repeated in 4 of 72 runs with four clusters on two cores, and in none of about 300 with more room.

**Cause.** The test was wrong. It held folding back with an age of one hour, but a keeper also folds, rightly, for a starved writer that has reserved a run of the log. A traced keeper showed
that in three of the four runs. In the fourth a slow keeper left its shards to the other, whose count of folded bytes starts at 0.

**Fix.** `Story::store_in_logs` pauses folding, and the tests let it go on only once their fault has struck. So the records are sure to be in the logs at that moment, which the old check could not promise.
The check now goes shard by shard, and accepts a count that has started again.

**What was tried.** A stale report, a home that is silent for `status`, a keeper's pause of 3 s and a full log were each suspected first. None of them gave the failure.

**Test.** The five tests.

**What remains.** A review ran the eight cases 20 times each at a load of 60 to 100. One run of `MixesNoOldAndNewBytes/Home` had a wait of 10.7 s. That case kills a keeper and a home together, with a silence of 3 s,
and its longest waits on that machine were 5.3 to 9.0 s on 0.3.0 too. So it can fail on a starved machine. Its limit is unchanged.

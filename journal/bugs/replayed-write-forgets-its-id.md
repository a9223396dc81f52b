# `replayed-write-forgets-its-id`, `own-retry-outlasts-its-id`, `orphaned-write-forgets-its-id`

The first two are fixed, and the third is **open**. 0.3.0 has the first two as well.

**Found by** work on [a related bug](patient-write-forgets-its-id.md). An independent test of the core found the second too.

**How it showed.** A purchase with a request id and a timeout of an hour was logged as its home died.

1. The failover came 15 minutes later, and the purchase ended as applied. A repeat a second after that was applied again.
2. Its client was paused for 15 minutes, and two later writes dropped the id and hid the record. The client ran the purchase again by itself, so one call applied twice.
3. The failover came 15 minutes later, and the client had died. A repeat a second after the failover was applied again.

**Cause.** A record says when its ids may be forgotten, and cannot change once it is logged. The writer relied on its id however long ago that was.

**Fix.** A write remembers when it first logged its ids (`client/write/late_ids.cpp`).

1. If it learns over a minute later that it was applied, it renews them before it answers. That is an ordinary write, whose record keeps the value and the version that users see. It puts back an id that a later write has dropped.
   If the renewal fails or reaches the deadline, the answer is still "applied", because "unknown" would invite a repeat.
2. If its fate is hidden, it plans afresh only for ten minutes. After that it ends as unknown.

**Cost.** Such a late write takes one more write before it answers. A hidden write that is 10 to 15 minutes old ends as unknown, although its id might have settled it.

**What remains, and why.** Only the writer can renew. So the id is short of time if the writer has died or given up, and between the failover and the renewal. Attempts that all lie within ten minutes still apply once.
A replay cannot leave an old record out, because it may have been acknowledged. Nor can a later writer tell a record that was applied a second ago from one that was applied when it was logged: the bytes are the same, and no view says when its replay was.
These ways out were considered, and none was built:

- To store the time of the replay changes the layout, which a rolling upgrade does not allow. It would not cover a paused home that runs a publish late.
- To keep the ids of every record that predates a replay would swallow a write that reuses an id a day later, which the API allows.
- To count from the write's deadline would do the same for programs with long timeouts, and fill a key's 4,096 ids.
- A keeper could rewrite the ids as it folds. But a record does not say which of its ids are new, and repairs rely on its never changing.

**Tests.** The stories `ALateReplayAppliesAPurchase`, `ALateReplayAppliesADelete`, `ALateReplayIsHidden` and `ARenewalOfIdsIsCutOff`, and the mutants `no_id_renewal` and `trust_old_ids`. Seeds are too short to renew, so 600 were run with a build in which every write with an id does. All passed, and 383 renewed.
Each of the three scripts takes 16 minutes, and the third is expected to fail. On a very busy machine they sometimes give no verdict, probably because the purchase gets through before the standby has stopped.

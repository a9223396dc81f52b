# resends-outlast-the-memory

**Found by.** An independent test of the gateway, which saw it in the code.

**How it showed.** A pipeline's `INCRBY` was applied, and the cluster stalled for 7 s. The client sent the pipeline again every half second, and each time
gave up while the read before that write was waiting. The last sending applied it again.

**Cause.** Writes are remembered for 5 s, and a resend renewed that only for those that it had reached.

**Fix.** When a client has timed out, each of its writes that had not begun renews an equal one that was remembered before its pipeline came. After a
reset the gateway now goes through those commands too.

**What failed.** Renewing any equal write let a long pipeline of equal writes renew its own without end, and opening gates for it would have failed
other clients. So only older offers count, and the answered writes behind a gate, which follows the first 32, are not renewed.

**What is left.** Those writes, and a resend that itself waits for over 5 s before its write has its turn.

**Cost.** During an outage, clients that time out on an equal write keep it remembered for longer. The number of writes that can fail does not grow.

**Test.** `AbandonedTrails.AResendThatIsGivenUpRenewsEachOlderWriteOnce` and `tests/repros/resends-outlast-the-memory.py`.

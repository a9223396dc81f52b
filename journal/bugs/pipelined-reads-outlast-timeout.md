# pipelined-reads-outlast-timeout

**Found by.** An independent test of the gateway.

**How it showed.** A gateway that was cut off from the servers took 14 s and more to answer a pipeline of `GET`s, with a timeout of 2 s.

**Cause.** Each round of confirmations got a new timeout, and ignored that an earlier one had failed.

**Fix.** Confirmations take the same way to the store as other requests, so after one timeout the rest are refused at once. One deadline for a read
and all its confirmations was not chosen, because it would fail reads of busy keys on a slow but healthy link.

**Cost.** Reads that had an answer, but not a confirmed one, get `UNAVAILABLE`.

**Test.** `Outcomes.ReadsAreNotConfirmedAfterOneHasTimedOut` and `tests/repros/pipelined-reads-outlast-timeout.py`.

# lost-keys-hold-up-pipeline

**Found by.** An independent test of the gateway.

**How it showed.** Each lost key held a pipeline for 2 s. The client timed out and sent it again, and an `INCRBY` of an intact key was applied four
times.

**Cause.** The backlog was refused only after `TESSERA_UNAVAILABLE` and `TESSERA_UNKNOWN`.

**Fix.** Any failure that has taken half the timeout, or 500 ms, has the backlog refused.

**What failed.** Recognising the resend alone passed the script, but only after the client's timeout of 5 s.

**Cost.** Commands on intact keys that wait behind a lost one get `UNAVAILABLE`, and must be sent again.

**Test.** `Outcomes.APipelineDoesNotWaitOutATimeoutForEachLostKey` and `tests/repros/lost-keys-hold-up-pipeline.py`.

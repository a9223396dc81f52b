# late-reader-is-refused-run-after-run

**Found by.** A review of the attempt to fix [stalled-asyncio-client-applies-twice](stalled-asyncio-client-applies-twice.md). No release had this bug.

**How it showed.** A job with no timeout and no retries started an `INCR`, computed for 300 ms, read its reply and closed. Of 25 runs, 8 to 11 were applied, and the others got `UNKNOWN`.

**Cause.** A stalled client's orderly close counted as a timeout, so the next run was taken for a resend. That run read its refusal late too, which started the 5 s again.

**Fix.** A stalled client counts as timed out only if it resets the connection.

**Cost.** The asyncio client's resend applies twice again, as in 0.3.0. That bug's entry shows why the two cannot be told apart.

**Test.** `Stalling.AClientThatReadsLateAndClosesInOrderHasNotTimedOut` and the script.

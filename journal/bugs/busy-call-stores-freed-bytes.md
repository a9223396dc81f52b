# busy-call-stores-freed-bytes

**Found by.** An independent test of the bindings.

**How it showed.** A `call_all` of values from the last poll stored other players' bytes: 53 of 200 puts.

**Cause.** A blocking call polled when a submit was refused as busy. That freed the last poll's results, at which the remaining requests pointed.

**Fix.** A blocking call first pins the last poll's results (`tessera_pin_results`), and polls into an array of its own. The caller's next poll unpins
them.

**What failed.** Nothing was built in vain. Copying the requests before the first poll was weighed: it doubles a batch's memory, and leaves
`blocking-call-in-poll-loop`.

**Cost.** The first blocking call after a poll makes one allocation, and that poll's results are held until the next. The fix is in the header, so
programs must be compiled again.

**Test.** `Driving.BlockingCallsLeaveTheLastPollsResultsAsTheyWere`. `tests/repros/busy-call-stores-freed-bytes.py` fails on `7f6d071` and passes now.

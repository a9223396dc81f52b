# blocking-call-in-poll-loop

**Found by.** An earlier independent test.

**How it showed.** A game that made a blocking call while it walked a poll's results never saw 1,684 of 5,000.

**Cause.** The blocking call polled into the array that the loop was reading, and freed its values.

**Fix.** It is that of `busy-call-stores-freed-bytes`. Results now last until the caller's next poll, and the manual says so.

**Cost.** None that was measured.

**Test.** `Driving.BlockingCallsLeaveTheLastPollsResultsAsTheyWere`. `tests/repros/blocking-call-in-poll-loop.py` fails on `7f6d071` and passes now.

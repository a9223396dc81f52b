# cancelled-call-answers-the-next

**Found by.** An independent test of the fix for `cancelled-worker-never-ends`, which reopened it. `7f6d071` has it too.

**How it showed.** After a cancellation, a destructor's call got the answer of the abandoned request: 8 of 1,000 gets gave another key's value.

**Cause.** Each blocking call numbers its tags from the same start, and a cancellation can end one between its submit and its poll.

**Fix.** A client in which a thread was cancelled refuses every further request. That also covers programs that were compiled against the old header.

**Cost.** A destructor that runs during the cancellation needs another client.

**Test.** `tests/repros/cancelled-call-answers-the-next.py`.

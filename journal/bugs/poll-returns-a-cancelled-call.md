# poll-returns-a-cancelled-call

**Found by.** An independent test of the fix for `cancelled-call-answers-the-next`.

**How it showed.** After a thread was cancelled in a blocking call, C++'s `poll` returned that call's answers, with tags above `kMaxTag`. A game that
cut tags to 32 bits took them for its own. In `cancelled-poll-drops-results`, a cancelled `poll` lost the results of applied writes.

**Cause.** The client refused requests after a cancellation, but not polls. `Client::poll` also moved the results that it held before the
cancellation acted.

**Fix.** `poll` drops results whose tags are above `kMaxTag`, and polls again if that leaves none. It moves the held results only after the library
has returned. The fix is in the header, so a program has to be compiled again.

**Cost.** One more pass over each batch.

**Test.** `Guest.APollReturnsNoAnswerOfACancelledCall`, `Guest.ACancelledPollLosesNoResult`, and the scripts of those two names.

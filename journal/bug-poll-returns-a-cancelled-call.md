# poll-returns-a-cancelled-call

**Found by.** An independent test of the fix for `cancelled-call-answers-the-next`.

**How it showed.** After a thread was cancelled in a blocking call, C++'s `poll` returned that call's answers, with tags above `kMaxTag`. A game that
cut tags to 32 bits took them for its own. In `cancelled-poll-drops-results`, a cancelled `poll` lost the results of applied writes.

**Cause.** The client refuses requests after a cancellation, but not polls. `Client::poll` also moves the results that it holds before the
cancellation acts.

**Fix.** None was tried. The manual says to close such a client. `poll` could drop tags above `kMaxTag`, and call the library before it moves its
results.

**Cost.** None.

**Test.** The scripts of those two names, which are expected to fail.

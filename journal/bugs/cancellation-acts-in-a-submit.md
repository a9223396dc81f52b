# `cancellation-acts-in-a-submit`

**Found by** a search for the reason why the script `cancelled-poll-drops-results` had aborted once under load.

**How it showed.** A thread was cancelled while it submitted a large batch, and its process ended with SIGABRT.

**Cause.** A submit had stopped putting a cancellation off, since it made no system call. Later the 257th request in flight came to read `/proc/thread-self/schedstat`, inside a `noexcept` function.

**Fix.** Every call that runs a client's code passes through `enter()` in `library/c_api.cpp`, which puts the cancellation off. No other code has a rule to keep.

**Wrong guess.** The wait in `SecretFile::values()` was the suspect. Only a handshake reaches it, inside calls that were guarded already. The script sends no large batch either, so its one abort is not explained.

**Cost.** A submit has two locked instructions again, unless its thread has cancellation off. Taking them out had changed a tick of 650 to 950 µs by -7, -21 and +8 µs ([the runs](../flat-engine.md)).

**Test.** `Guest.ACancellationActsInNoCallWhileAnUpdateIsInFlight`, which aborted before the fix.

# fork-handler-deadlocks

**Found by.** A lead of an independent test of the library, which a script confirmed. The fix of `forked-child-hangs-in-open` caused half of it.

**How it showed.** A host had registered a fork handler before the library was loaded. The handler took a mutex that another thread held around its
calls. The fork and that thread hung for ever.

**Cause.** The library's handlers ran first, and held the pool's lock and the lock around OpenSSL while the host's handler waited for a thread that
needed them.

**Fix.** The pool holds nothing across a fork: the child starts with an empty depot. OpenSSL's locks cannot be made anew, so a fork still waits for
its users and keeps others out, but for one second at most. They then go on, and are counted. A child that finds one counted makes no call of OpenSSL,
so its encrypted links fail and do not hang.

**Cost.** Such a fork takes a second if links are encrypted. A child does not reuse its parent's spare blocks.

**Test.** `Tls.AHostsForkHandlerMayWaitForAThreadThatShakesHands` and `tests/repros/fork-handler-deadlocks.py`. Neither aims at a child that finds a
user counted.

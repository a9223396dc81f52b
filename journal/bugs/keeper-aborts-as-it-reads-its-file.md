# `keeper-aborts-as-it-reads-its-file`

**Found by** a run of `tests/repros/accept-loss-outgrows-the-spec.py`. No release had it.

**How it showed.** After a power cut of 34 servers, a keeper now and then ended with `std::future_error: No associated state`.

**Cause.** The fix of `hanging-config-file-hangs-client` gave the function that reads the list of servers again a state, which is the reading that is under way. A keeper's threads share that function.

**Fix.** A lock guards the state, and copies of the function share it.

**Cost.** Threads that ask together take turns, each for at most 50 ms.

**Test.** `Config.SeveralThreadsMayReadTheServersAgain`.

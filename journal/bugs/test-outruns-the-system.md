# test-outruns-the-system

**Found by.** CI.

**How it showed.** `OneParityInTurn.NewHomeDiesBeforeItsIndexIsCopied…` never saw the state that it waited for.

**Cause.** The test had to finish 100 operations of each client, and kill a server, before a slowed copy of the index ended.

**Fix.** As soon as the failover is seen, the relay cuts the copy, so it stands still until the kill. What remains of the race is one reading of the
status against a copy that takes 100 ms for each 256 KiB. Every wait for a process now has a deadline that names it.

**Cost.** None that was measured.

**Test.** The test itself, whose checks are unchanged. The old form also passed 40 runs on a busy machine, so the failure was not seen again.

# `read-after-a-guarded-resend-pays-twice`

**Found by** an independent test of the fix of `read-after-unknown-pays-twice`.

**How it showed.** redis-py timed out, sent a `DECRBY` again, and got the guard's `UNKNOWN`. The game read the old gold and paid again, and then the first sending was applied.

**Cause.** Only an unknown result of the library held back the commands on a key. The guard answers while the first sending is still in flight.

**Fix.** Before the guard remembers a connection's writes, the keys of those in flight are settled in the same way. That does not cover a write of several keys, which is safe to repeat.

**Cost.** Others wait for such a key until that write has ended.

**Tests.** The script, and `Outcomes.AReadAfterARefusedResendWaitsForTheFirstSending`.

# One user's flush stopped other users' writes

**Found by** an independent test.

**How it showed.** A user with a prefix timed out on a `FLUSHDB` and closed. Other users' writes were refused until that flush had ended.

**Cause.** An abandoned flush held every key, whatever its prefix.

**Fix.** Under [the rule for closed connections](../closed-connections.md) a flush holds no key. Each of its deletes is an ordinary write, which is left out if the connection has closed and another has written that key since. The flush itself waits only for earlier writes and flushes within its prefix.

**Tests.** `Writers.MeetAFlushOnlyWithinItsPrefix`, `Abandoned.AFlushRemovesNoLaterWrite`, and the script.

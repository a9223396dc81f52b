# `multi-past-a-limit-applies-in-part`

**Found by** an independent test of 0.5.0.

**How it showed.** A `MULTI` deleted a leaderboard and stored no new one, because its `ZADD` passed 1 MiB. Another took the gold and stored 523 of 600 items.

**Cause.** The exception for Tessera's limits derived from that for Redis's errors, so it became one command's reply, and the others were committed.

**Fix.** They are separate [kinds of refusal](../kinds-of-refusal.md), and a limit ends the whole batch.

**Tests.** `EachLimit.ChangesNothingAndIsFinal`, and the script.

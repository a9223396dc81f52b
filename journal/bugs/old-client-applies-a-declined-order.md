# `old-client-applies-a-declined-order`

**Found by** an independent test of upgrades.

**How it showed.** During a rolling upgrade, a program of 0.3.1 applied an id that a newer client had declined.

**Cause.** A decline was stored at format 3 too, whose programs do not know it.

**Fix.** Below format 4 a decline with an id is invalid. Storing the id itself was rejected, since the old program would then report the order as applied.

**Cost.** Until `tessera upgrade`, a declining function and a `ONCE` that changes nothing end with an error.

**Tests.** `Plan.ADeclineNeedsFormat4`, and the script.

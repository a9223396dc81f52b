# `harmless-loss-keeps-ghosts`

**Found by** seed 94 of the profile `losses`, at `7e01a310`.

**How it showed.** An idle shard cleaned a segment every second for ever, which looked like a leak of extents.

**Cause.** Deleted and expired archived keys stay as ghosts until a restore has ended the loss. A shard whose loss has cost no key settles it alone, and no restore follows. Its ghosts so stayed for good, and counted as garbage again each second.

**Fix.** `View::may_be_refilled` also goes by what the shard itself has settled. That costs nothing. While a loss is open, such cleaning is part of `open-loss-fills-with-ghosts`.

**Test.** `View.AwaitsNoRefillOnceItHasSettledALossThatCostNoKey`. The seed passes too, but the fix changes its run.

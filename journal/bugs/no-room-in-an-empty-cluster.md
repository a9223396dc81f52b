# A keeper reported no room in an empty cluster

**Found by** a reading of keepers' logs. About one in nine of the simulator's `failovers` seeds showed it.

**How it showed.** After a server's death a keeper logged the error "there is no room for another segment", although memory was nearly empty.

**Cause.** A fold could not take a block on the dead server, or place a segment without it, until the view had it as down. That counted as a lack of room, also for the cleaner, which then passed its victim over.

**Fix.** While a server has failed that the view still has as up, such a step is merely interrupted.

**Test.** `Jobs.AFoldTakesTheDeathOfAHolderForNoLackOfRoom`.

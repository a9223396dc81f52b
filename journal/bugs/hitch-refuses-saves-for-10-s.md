# `hitch-refuses-saves-for-10-s`

**Found by** an independent test of the fix of [`overload-collapse`](overload-collapse.md), which had caused it.

**How it showed.** A game that only puts had one tick of 0.6 s. On an idle cluster, 7,300 of its next 20,000 saves were refused as busy, over 10 s. If every tick took that long, it stayed at 256 in flight.

**Cause.** A stall set a limit that only quick gets could lift. Without them it doubled once in 5 s.

**Fix.** A stall sets no limit while no get or scan is in flight, since the log already bounds writes. A limit that only writes press against doubles four times a second.

With every tick at 0.6 s, the script's inserts are now accepted, and some then reach their deadline, as they do in 0.1.0. That is part of [`slow-link-waits`](slow-link-waits.md).

**Tests.** `Throttle.SetsNoLimitForAStallWithOnlyWrites`, `PressedClient.SoonLosesItsLimitIfItGoesOnWithWritesAlone`, and the script.

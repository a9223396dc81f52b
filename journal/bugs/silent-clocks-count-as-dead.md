# `silent-clocks-count-as-dead`

This bug is open.

**Found by** a review of the promises.

**How it shows.** Three clocks of seven are 20 minutes ahead, and the other four servers are paused one after another. A client whose clock is wrong alike then finds a lock of five minutes absent.

**Cause.** Servers that keepers have as down lose their say if all the others agree with the caller. Nothing tells a silent server from one that has lost its power.

**Why there is no fix.** The client hears the same as in a cluster whose four servers have lost power and whose clocks are all right, which [must go on](dead-servers-clock-stops-counting.md).

**Test.** The story `EveryRightClockIsPaused` is expected to fail.

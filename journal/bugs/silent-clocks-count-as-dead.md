# `silent-clocks-count-as-dead`

**Found by** a review of the promises.

**How it showed.** Three clocks of seven are 20 minutes ahead, and the other four servers are paused one after another. A client whose clock is wrong alike then finds a lock of five minutes absent.

**Cause.** Servers that keepers have as down lose their say if all the others agree with the caller. Nothing tells a silent server from one that has lost its power.

**Why it stayed open.** The client hears the same as in a cluster whose four servers have lost power and whose clocks are all right, and [that one was meant to go on](dead-servers-clock-stops-counting.md). No rule can serve both.

**Fix.** That cluster now waits. The dead are left out only if at least half of all servers answer, since any half has a right clock. [Only a majority tells the time](../majority-time.md#half-must-answer) has the price.

**Tests.** The story `EveryRightClockIsPaused` catches the mutant `last_clocks_decide`.

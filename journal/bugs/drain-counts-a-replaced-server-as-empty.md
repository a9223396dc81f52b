# drain-counts-a-replaced-server-as-empty

**It is fixed,** with the other bugs that [capacity.md](../capacity.md) describes. 0.3.0 does not have it.

**Found by.** A review of the fix for [drain-beside-a-dead-server-fills-the-cluster](drain-beside-a-dead-server-fills-the-cluster.md).

**How it shows.** A dead server has been replaced, but not yet removed. A drain of another server that would just fit is refused, with 106 MiB of room foreseen where there are 114.

**Cause.** The check of room foresees the dead server's return, as a server with no memory.

**What was tried.** Leaving such servers out gave the same verdict as after their removal in 18 of 18 clusters. But the script still saw a refusal in 2 of 4 runs, which is unexplained, so that change was not taken.

**Test.** The script, and `RoomCheck.ADeadServerThatHasBeenReplacedCountsForNothing`.

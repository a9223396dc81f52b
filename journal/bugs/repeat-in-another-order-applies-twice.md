# repeat-in-another-order-applies-twice

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** A trade of 60 and its repeat with the two steps swapped moved 120, through the library and through `ONCE id EXEC`. There was no fault.

**Cause.** Only the first key was searched for the id.

**Fix.** Every lock, intent, check and final look searches its key. A decline waits for an intent that another anchor decides, since that one no longer sees it. [The design](../repeats.md) has the options and the costs.

**Tests.** `AReorderedRepeatOvertakes`, `AReorderedRepeatOvertakesACheck`, `AReorderedRepeatDeclines` and `OnceOnCluster.TellsARepeatInAnyOrderFromAnotherWrite`. The simulator's seeds now reverse half of their repeats. The script is `repeat-in-another-order-applies-twice`.

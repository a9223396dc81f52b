# Puts refused as full at 70%, by an estimate

**Found by** `Space.TheMainJobWritesSeveralTimesTheMemory` on an overloaded machine, where 786 puts were refused in the first second after its load. It was never in a release.

**Cause.** The keeper refused puts once the log, times the share of its last folds that was new data, exceeded the room. After a load that share is 1. If overwrites then filled the log before a starved keeper had folded any of
them, they counted as new keys.

**Fix.** Only what has been folded starts a refusal. By the same estimate the keeper now slows writers to the longest pace until folding has caught up (`Budget::log_room`), which keeps a flood of new keys from overshooting.

**Cost.** A wrong estimate can make a writer wait for up to a second.

**Test.** The story `OverwritesFollowALoadWhileTheKeeperIsStarved` (mutant `refuse_by_estimate`).

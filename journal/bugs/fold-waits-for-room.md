# `overwrites-stall-after-a-crash-when-nearly-full` and `log-fills-before-full`

**Found by** two independent tests, of the repair of damage and of placement. In both, folding found no room although the budget said that there was some. So nothing was cleaned, no put was refused, and puts timed out on a full log for good.

**How it showed.** A cluster that was 95% full lost one server, became whole, and then took no more overwrites. And a group with one server dead stopped folding at 92% to 95% of its usable bytes, after which deletes failed too. Release 0.1.0 had neither.

**Cause.** After a loss, the room for a further failover is given up once the segments fill the rest. But a fold needs a spare segment, so it stopped just short of that. Cleaning gave way to the fold that was waiting.

**Fix.** The budget now hears when a fold finds no room. For the next 2 s cleaning goes first, and folds may take the room for a further failover if the quota already counts on it, which is only after a loss.

**Cost.** Overwrites in a nearly full group that has lost a server can spend that room, and `can_lose` then says 0.

**Tests.** The stories `NarrowSegmentsFillTheServers` and `OnlyTheRoomForAMoveIsLeft` (mutant `fold_waits_for_room`), and both scripts. A story of the first script's own steps passed without the fix, and was not kept.

# `votes-only-for-a-whole-group`

**Found by** the simulator, in two seeds. In each the data survived a second loss, and the shard lacked the votes to go on.

## A server that is being drained had no vote

**How it showed.** In seed 111 of the profile `changes`, 2+1 had four servers. One was dead, and the home was being drained. One more crash then stopped the shard for good, with two of the three live servers up.

**Cause.** A group keeps `2m+1` votes. Since the home had lost its own, the dead server made up that number.

**Fix.** A member that is being drained, and is up, stands in before any server that is down.

**Cost.** Such a drain does not end until the other server is back, replaced or removed. It would otherwise leave a group that cannot survive a crash.

**Test.** `TwoServersDieInTurnWhileTheHomeIsDraining`, which failed before the fix.

## The second of three racks, which stays open

**How it showed.** In seed 11339 of its day, 1+1 had three racks. One was out, and then the larger of the other two restarted.

**Why no choice of voters mends it.** With one rack out, each of the other two has a copy of everything, so the data survives the loss of either. To go on after both losses, each rack alone would have to be a quorum.
But a rack cannot tell the other's death from a split of the network, and in a split both would then serve. Only a third party can choose between them.

| third party | verdict |
|---|---|
| The rack that is out | It helps only if it returns. Until then any crash in the larger rack would stop the shard. |
| etcd | It had that vote until `2c0573a0`. A snapshot of it cast the vote twice, and acknowledged writes were lost. |
| A voter in a fourth rack | It works today, and is the operator's to add. |

**Tests.** `TheSmallerOfTheLastTwoRacksDies` passes. `TheLargerOfTheLastTwoRacksDies` is expected to fail, after it has checked that status names the cause and that the operator's word brings every key back.

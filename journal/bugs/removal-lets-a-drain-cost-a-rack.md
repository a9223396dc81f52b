# `removal-lets-a-drain-cost-a-rack` and `drain-costs-data-a-rack`

**Found by** a review, which suspected the first. Reading the check for it showed the second. In each, `drain` said "Drained", and the loss of one rack then took every key. Without the drain it took none.

| how it showed | cause | fix |
|---|---|---|
| At 2+1 in four racks, one rack died during the drain of another, and was removed. | Keepers hold a drain back only while a listed server could give the rack back. The removal took that reason away, and was not checked against drains. | `remove-server` refuses if it lowers what the group could survive, and undoing the unfinished drains would keep more. |
| At 2+2 in racks of three servers and two, one of the two was drained. | The check compared one number, the least of what the data and the quorum survive. The quorum's was 0 before and after, which hid that the data's fell from 1 to 0. | What the data survives is also compared by itself, in every check of racks. |

**Considered and left.** Keepers could count draining servers among those that might give a rack back. But they cannot tell a drain that the command has accepted from one that has become harmful, so some accepted drains would never end.

**Cost.** Such a removal waits for a server in another rack, or for `drain --undo`. Such a drain needs a further server first. The commands of 0.3.0 make neither check.

**Tests.** `RoomCheck.ADeadRackStaysListedWhileADrainCountsOnIt`, `RoomCheck.ADrainKeepsDataSafeFromARackWhoseLossWouldStopTheGroup`, the story `ARackIsRemovedWhileAServerIsDrained`, and both scripts.

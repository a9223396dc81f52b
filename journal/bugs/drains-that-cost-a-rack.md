# `drain-during-a-restart-costs-a-rack` and `whole-with-one-server-beside-a-rack`

The simulator's operator used to add a server before any drain that might be hard, so no seed asked whether `drain` refuses what it must. It now adds one only after a refusal, and half the seeds of the profile `changes` have racks.

| found by | how it showed | cause | fix |
|---|---|---|---|
| A review of what that operator would meet | While rack c's server restarted, the only server of rack b was drained. When c was back the group had two racks, and the loss of one stopped it. | The check compared the racks that were up, and the group could lose none of those before or after. | It also compares them with every server up. |
| Seeds 217 and 947 of that profile | At 1+1, a drain left two servers in one rack and one in another. Status said "whole", and the loss of the first rack stopped the shards. | One server cannot be both a home and its standby. That was counted for servers, but not for racks. | `service_can_lose` bounds `can_lose`, and the check of a drain. |

**Cost.** A drain beside a long-dead server can be refused until that server has been removed. A group whose `k` is 1, and in which `m` racks can leave a single server, is no longer called whole.

**Tests.** The stories `TheOnlyServerOfARackIsDrainedWhileAnotherRackIsOut` and `ADrainWouldLeaveOneServerBesideARack`, and both scripts.

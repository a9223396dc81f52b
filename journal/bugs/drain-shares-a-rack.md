# `drain-shares-a-rack`

**Found by** an independent test of the commands. A drain said "Drained" and had put two blocks of a segment into one rack, whose loss then took keys.

**Cause.** A block that had to leave its server took the least crowded place with room, however crowded that was. The commands counted servers, and not racks.

**Fix.** A block waits if its new place would let the segment lose fewer racks, unless the group could do no better with every server up (`keeps_protection`). A planned move of the copies, and a
segment that crosses to another group, wait by the same rule. `drain` and `add-server` refuse a change after which a group would survive fewer racks than its shards' data does now
(`racks_to_spare`). Their sums of room also saw no racks, because the view that they foresaw left the names out. They have them now.

**Cost.** The last server of a rack that the code needs cannot be drained until another rack is added.

**Tests.** The stories `TheOnlyServerOfARackIsDrained` and `ARackIsOutWhileAServerIsDrained` (mutant `drain_into_rack`), and the script.

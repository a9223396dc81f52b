# `upgrade-leaves-no-room-to-fail-over`

**Found by** a review of [the room that an upgrade lost](../room-after-an-upgrade.md).

**How it showed.** Simulated groups of 3 to 6 servers with 3 to 8 shards were filled beside only as many berths as their copies take after one loss, which is about what release 0.3 kept. They then got today's keepers, and crashed three times each.
Every failover found room, but two other things went wrong.

- With six shards on four or five servers, lost blocks were never rebuilt, although the server had returned and all were half empty. The next crash would have lost data.
- With 8 shards on 5 servers, status foresaw a loss after which the only free berth lay on the server with the shard's other copy. A story that sets this up left that shard stopped.

**Cause.** Blocks could never take a berth, even if the group's data did not fit beside them all. And nothing moved a copy for another shard's sake, because the count of berths made that needless.

**Fix.** While a group holds more than its capacity and its reserve, it cedes berths to blocks, down to those that the copies need after one loss (`Room::cede_berths`).
A keeper that sees another shard with one copy and no room for a second moves its own standby to that copy's server (`plan_to_make_way`).

**What remains.** The capacity is still lower than that of 0.3 in such shapes, so the group refuses puts until data is deleted or a server is added. Status says so before the keepers restart. Making way never costs the other shard a rack.

**Cost.** Once a second, one more sum of the room, and a pass over the extent tables while a server is missing.

**Tests.** The stories `AnOverfullGroupLosesServers` and `TheOnlyFreeBerthIsBesideTheCopyThatIsLeft`. An earlier form of the first was seen to fail before the fix, and each fails with its mutant, `berths_before_lost_blocks` or `nobody_makes_way`.

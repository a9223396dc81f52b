# `ok-to-stop-from-old-view`

**Found by** an independent test of the commands. While a group was cut off, `ok-to-stop` and `remove-server` passed servers of it that held data, and
restarting those lost 268 of 2,000 keys.

**Cause.** A shard that has changed groups leaves its last view in the old group. With the new group silent, status took that view for the present one,
and a server that had joined later was in no view, so it seemed to hold nothing. Status also kept good news from a reading whose view was replaced
while its tables were being read.

**Fix.** A view counts only if a quorum of its voters has answered, since only a quorum is sure to know of a later one. Otherwise its members, and every
server that does not answer, may hold that shard's data (`Inspection::add_duties`). A shard whose epoch ended during the reading is not whole and
clears none of its members, and status reads again. Going by any new revision failed: with 16 shards that scrubbed every 3 s, a simulated cluster was never seen whole. `ok-to-stop` also says no while etcd has an edit that the servers do not show yet, such as a `drain --undo`.

**Cost.** While any shard lacks a quorum, no silent server can be removed.

**Tests.** The stories `AGroupThatHasGrownIsCutOff` (mutant `believe_old_view`) and `ADrainedServerIsTakenBackBeforeTheKeeperKnows`, and the script.

# `restarted-servers-are-not-waited-for`

**Found by** an independent test of the core. 0.3.0 has it too.

**How it showed.** Two groups of three had a rolling restart while 20 games were idle. The clocks of the games and of the third group then stepped ten minutes ahead. 110 of 300 live keys were gone for everybody, although the other groups were in reach.

**Cause.** A client [waits for the other groups' clocks](client-shares-a-groups-wrong-time.md) only while its polls of them are under way. A poll fails at once on a connection that broke while the client was idle, and at a server that has restarted. The client then went by its one group.

**Fix.** If too few clocks have been heard, such a failure makes the client ask that address for views, and requests wait for the answer for up to a second. That dials again, and names the new voters, which are polled at once.
A dial that fails counts for nothing, so a group that is down causes no new wait.

**Cost.** After such an event, an idle client's first answer takes a few more round trips. It can take a second more if half of all servers lose their connections and then stay silent.

**What remains.** If all the other groups' servers have moved to new addresses while the client was idle, it reaches none of them at first. That is a case of `cut-off-client-shares-a-wrong-time`, read from the code and not run.

**Tests.** The story `AClientWithAWrongTimeHasMissedRestarts`, the mutant `lost_voters_stay_lost`, and the script.

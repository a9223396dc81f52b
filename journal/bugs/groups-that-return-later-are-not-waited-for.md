# `groups-that-return-later-are-not-waited-for`

**Found by** an independent test of the client. 0.3.0 has it too.

**How it showed.** Two servers of one group were ten minutes ahead. Games with right clocks opened while they were cut off from the other two groups, and made a get. Their next gets came 10 s after the cut had ended, and about 100 of 300 live keys were gone for everybody.

**Cause.** A client waited for [groups that had missed its open](groups-missed-at-open-never-get-a-say.md) only after its first idle time, even if they were still silent then.

**Fix.** It waits after each idle time for as long as the servers that it has heard overrule its own clock. If they do not, it goes by no later time than its own. Only a client that has had no request in flight begins a new wait, or else one that polls less than once a second would begin one at each poll.

**Cost.** A client that has missed a group, which is still silent, waits for a second after each idle time if its own clock is wrong, or most of those that it has heard are. [That ends](wrong-clock-waits-at-every-request.md) once half of all servers agree against it.

**Not chosen.** To wait whenever any clock is wrong would charge that second for a single wrong server. To count the missed servers as unheard voters would let one slow clock keep keys past their expiry.

**What remains.** A client that is still cut off, or that shares the wrong time, is `cut-off-client-shares-a-wrong-time`.

**Tests.** The story `TheOtherGroupsReturnAfterAClientsFirstGets`, the mutant `missed_groups_get_one_wait`, and the script.

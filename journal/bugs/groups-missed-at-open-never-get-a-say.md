# `groups-missed-at-open-never-get-a-say`

**Found by** an independent test of the core. 0.3.0 has it too.

**How it showed.** Two servers of one group were ten minutes ahead. Games opened while the other two groups were paused for 3 s. Their first gets came 10 s later, and about 100 of 300 live keys were gone for everybody.

**Cause.** A client [asks the voters of all groups](client-shares-a-groups-wrong-time.md) for the time, but knows voters only from views. It looked for a shard's missing view only when a key needed it, and until then took one group for the whole cluster.

**Fix.** While it has requests, a client asks the servers of such shards for views once a second. After its first idle time, requests wait up to a second for that. They do not if it knows most of all servers and has met no wrong clock, or once those servers have refused it.

**Cost.** A client that opened while half of all servers were silent waits for a second once more, if they still are. To wait after every idle time would hold up the healthy groups' keys for the whole outage.

**What remains.** A client that makes requests while the other groups still leave it unanswered is `cut-off-client-shares-a-wrong-time`. If it then idles while they return, its next request waits for them [only if its own clock was overruled](groups-that-return-later-are-not-waited-for.md).

**Tests.** The story `AClientOpensWithoutTheOtherGroups`, the mutant `missed_groups_have_no_say`, and the script.

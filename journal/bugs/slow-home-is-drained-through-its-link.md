# `slow-home-is-drained-through-its-link`

**Found by** an independent test of the keeper.

**How it showed.** The link of a home fell to 10 Mbit/s under 20,000 operations a second. Most requests failed for about a minute, where a dead link costs 1.3 s.

**Cause.** The server still answered its probes, so it was not dropped. Keepers took over 20 s to measure the link, beside the clients that filled it, and then moved each shard's log and index through it.

**Fix.**

- A server that is late with its large probes is measured at once, and a trial ends as soon as it has failed. The finding is stored before the drain is weighed, which took 4 s through the full link.
- A slow server is the last choice for a copy, also where its group cannot do without its blocks.
- A shard that has a copy there counts the server as silent for one failover, for at most 2 s, and only if another complete copy and a quorum are left. The server then returns, as after a pause, and its copy is retired. So no new way of changing copies is needed.

On a machine with two or three times as much work as cores, the longest wait is now 4 to 10 s, and no request fails. The failover alone left 12 to 25 s.

**`busy-home-is-failed-over-as-slow`.** An independent test of the fix found that a healthy home whose gets filled its link outwards was now found slow within seconds, and then its successor. The guard for busy servers took the
lesser of the bytes received and sent. It now takes the greater, and also excuses a server that moves an eighth of what the others' links carry. So a link that is slow one way only goes unreported while the other way is busy.
That bug's script is its test.

**`slow-link-fills-the-cluster`.** The same test found that a nearly full group refused puts once a slow server's copies had moved to the others, because room for a further failover was kept on top. They now spend the room that was kept for a loss,
so `can_lose` may be 0 meanwhile. `Room.ASlowServerThatKeepsItsBlocksCostsNoRoom` and that bug's script test it.

**Cost.** A server that is wrongly found slow costs its shards a failover in place of a move. One that is merely busy is measured every second.

**Tried, and not kept.** A planned change that let the standby take over still fenced and sealed the slow copy, which took 9 s.

**Tests.** The stories `TheHomeIsFoundSlowAndDrained`, which catches the mutant `move_through_slow_link`, and `TheHomeIsFoundSlowAndIsNeeded`, and the script.

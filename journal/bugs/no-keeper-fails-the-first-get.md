# `no-keeper-fails-the-first-get`

**Found by** a review, after `pipeline-after-tryagain` had stopped giving a verdict. [The fix that brought stamps](group-goes-back-under-live-keepers.md) caused it.

**How it showed.** With every keeper down, a gateway answered `UNAVAILABLE` to its first GET in two of three groups. The library and the commands, which have 10 s, were only late.

**Cause.** A client that has not had a server in view for 2 s waits 2 s for a keeper's stamp, and that is the gateway's whole timeout. The gateway's probe kept only its own key's group in view.

**Fix.** While a client has requests, it asks the voters of all groups once a second, and not only those that it needs. A gateway's probe runs four times a second, so no gap reaches 2 s, and a gateway listens only once its first probes are
answered, or after 2.5 s.

| also considered | why not |
|---|---|
| A wait of 1.75 s | It would notice fewer restores, and leave a keeper that must dial again a margin of only 250 ms. |
| A longer default timeout for the gateway | It has to stay below those of Redis clients. |
| Ask the other groups only once one stamp is old | A command that comes just before the probe notices would still wait. |
| One group's wait counts for all | A keeper that is cut off from one group may be about to find that another has gone back. |

**What remains.** A client of the library that is new, or has been idle, still waits 2 s, now once in all. [The earlier entry](group-goes-back-under-live-keepers.md) shows why some wait is needed. So does a gateway
whose process or whose servers were paused just as the last keeper died.

**Cost.** Every client connects to all servers as it opens, and sends each a small message every second while it is busy. So a client that uses one key needs a descriptor for each server too: a review saw 12 of 16 fail under a limit of 16 open files, with eight groups. A gateway starts 2 s later while no keeper runs, and 2.5 s later while its probe's shard does not serve.

**Tests.** The story `AClientTurnsToAnotherGroupWhileNoKeeperRuns` with the mutant `only_used_groups_are_asked`, and the script.

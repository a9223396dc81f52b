# `replacement-server-is-refused`

**Found by** an independent test of restores. In a cluster of two groups at 4+2, one group had lost two servers, and `add-server` refused a single replacement.

**Cause.** Dead servers counted towards their group's memory. So a replacement drew a shard to the weak group, and the command refused that move, and with it the server.

**Fix.** For each server that it adds, `add-server` takes the memory of one dead server of that group out of the sum.

**`returned-server-counts-for-nothing`.** An independent test of the fix found that a server which returned stayed out of the sum for good once its stand-in had been removed. Every command that changes the servers now counts it again.

**Cost.** Until such a command, a server that has returned holds data but draws no shard to its group.

**Tests.** The story `DeadServersAreReplacedOneAtATime`, which catches the mutant `dead_draw_shards`, and both bugs' scripts.

# `replacement-server-is-refused`

**Found by** an independent test of restores. In a cluster of two groups at 4+2, one group had lost two servers, and `add-server` refused a single replacement.

**Cause.** Dead servers counted towards their group's memory. So a replacement drew a shard to the weak group, and the command refused that move, and with it the server.

**Fix.** For each server that it adds, `add-server` takes the memory of one dead server of that group out of the sum.

**Cost.** If that server returns, it holds data again, but draws no shard to its group until the next `add-server` there.

**Tests.** The story `DeadServersAreReplacedOneAtATime`, which catches the mutant `dead_draw_shards`, and the script.

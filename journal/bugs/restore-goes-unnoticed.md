# `group-goes-back-with-no-keeper`, `restore-undoes-a-crashed-clients-write`

Both are fixed: see [A stamp is a lease](../stamps-are-leases.md). The argument below assumed that all gets go on without keepers, which is no longer asked.

**Found by** a review of the limits that [the protocol](../../docs/protocol.md#a-machine-that-is-restored-from-a-snapshot) states.

**How they show.** With every keeper down, 40 is acknowledged over 100, servers go back to a snapshot, and a get returns 100. In the first script all the servers of the group go back. In the second only the home does, and the writer crashed just after its answer.

**Why the first cannot be fixed.** Every machine that knew of the write has forgotten it, and the writer has gone. The servers hold, byte for byte, what they would hold had they been paused and the write never made. A get must then return 100, because gets go on without
keepers. A keeper that runs but cannot reach them looks like none, so waiting for longer only moves the bound.

**The cause of the second.** A write raises the home's count, and tells the witnesses, only after its answer. The standby does have the record. But so it does if the writer died before its publish, and then too the home's slot shows 100 and gets must go on.
Nothing outside the home tells the two apart unless somebody has been told after the publish.

| what might do | verdict |
|---|---|
| Gets wait for a keeper when the standby has a record that the home lacks | Any writer that dies half-way would then stop gets while no keeper runs. |
| Every write waits for a raise that follows its publish | A raise takes three rounds, on top of a write's two to four. It saves acknowledged writes, but not one that a get has returned before its writer crashed. For that, every get would have to raise the count too. |
| The same, only while the stamp is old | It misses keepers that die together with the writer, as the stamp is new for another second. |

**Tests.** The two scripts.

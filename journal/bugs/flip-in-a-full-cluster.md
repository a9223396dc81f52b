# A damaged slot was never repaired in a full cluster

**Found by** an independent test of the core.

**How it showed.** In a cluster that was 95% full and had lost a server, one flipped bit in a live slot left its key unavailable. Folding stopped at that slot, and then so did the shard's writes.

**Cause.** Only a replay repairs a live slot, so the shard needs a new home. The keeper made that as a planned move, which began with a second copy on the home's own server, and that server had no room.

**Fix.** The standby takes over as if the home had been lost, and the new standby may go to any server. Room for that is kept while the cluster can lose a server (see `flip-after-a-crash-finds-no-room.md`). The old home's copy is retired until the new standby is complete, so the shard
survives a crash throughout. Clearing a slot's claims takes the same way.

**Cost.** The shard is not whole while its index is copied, and a planned move then brings the home back.

**Rejected.** A replay on the same home needs no room. But a stale client's late release of a claim could then succeed on the repaired slot, and let two writers have one number.

**Tests.** The script of this name, and the story `ABitFlipsInALiveSlotWhoseServerIsFull`.

# rolling-restart-ends-puts-as-unknown

**Found by.** CI.

**How it showed.** `Membership.ARollingRestartFailsNoOperation` failed in 6 of 71 runs on crowded cores. Up to five plain puts of busy keys ended as unknown, after a failover or a planned move.

**Cause.** A put that a replay may have applied, and that a rival has since replaced, counts as applied only if it [finds its frame in the new home's log](replaced-put-misstates-its-record.md). It missed a frame that
the replay had found in two ways:

- It looked for the last frame of its chunk, as of the moment of the fault. That could be a later write's, which had reached no log.
- A failover often leaves a move waiting, which makes the keeper fold at once. The frame was then gone 35 to 100 ms after the shard resumed, and a client that is short of a processor looked later than that.

**Fix.** A write remembers where its own frame ends. A move that waits hurries no fold in the first second after a replay.

**Cost.** A move that begins within that second has a longer log to copy, though no longer than a failover has. A client that looks after the fold still ends such a put as unknown, which the manual allows.

**Tests.** The stories `APutInDoubtIsFollowedByALostAppend` and `AMoveWaitsBehindAPutInDoubt`, and the test above, which is unchanged and then passed 86 runs on crowded cores.

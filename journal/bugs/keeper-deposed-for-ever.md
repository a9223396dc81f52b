# `keeper-deposed-for-ever`

**Found by** the simulator, in one of 1,400 seeds with splits.

**How it showed.** A shard's keeper was deposed again and again, and the shard stayed without one.

**Cause.** A takeover steps down at any server that has a later draft, but a claim asked fewer servers for drafts than a takeover visits. `7620aedb` made a claim ask those that had deposed it, which covers a restored server of another group.
It still skipped one that the operator had removed, which a view keeps until it is empty.

**Fix.** A claim asks every server that has deposed it, whether or not the spec lists it.

**Cost.** None.

**Tests.** `ADraftReachesOnlyTheServerThatItAdds`, and `ADraftReachesOnlyAServerThatIsThenRemoved`, which failed in all ten seeds before the fix.

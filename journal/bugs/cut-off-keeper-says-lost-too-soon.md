# `cut-off-keeper-says-lost-too-soon`

**Found by** the simulator, as seed 5025021 of 0.3.0, and again as [seed 8043937](../bugs-simulator.md#seed-8043937-on-570b626).

**How it showed.** A home died while its keeper was cut off from the standby, and the other keeper had just been short of descriptors. A get answered "lost" 4 s after the death, and the shard served again, with all its data, a second later.

**Cause.** A keeper is unfit until 3 s after a shortage, and its word on a server counts for nothing meanwhile, since it could not tell a silent one. So the cut-off keeper marked the standby as down, and the shard as stranded. A client
said "lost" once it had seen a stranded shard for 3 s, on that keeper's word alone. With a lone keeper it did so for as long as the cut lasted.

**Fix.** While requests wait for a stranded shard, the client pings the servers that have its copies and that the view has down. If one answers, the requests go on waiting, and give `TESSERA_UNAVAILABLE` at their deadline.
Gets already asked such servers for their blocks. The keeper is unchanged.

Two other ways were not built. Trusting an unfit keeper's pulse could hold up the failover of a server that is really dead. A client that waits longer would still say "lost" after a longer shortage, and would be slower after every real loss.

**Cost.** A waiting client sends each such server four pings a second. If that server then goes silent, "lost" comes up to a second later. A client that is cut off from the standby too cannot tell it from a paused one, and says "lost"
as it does when more than `m` servers are paused.

**Tests.** The stories `TheHomeDiesWhileItsKeeperMissesTheStandby` and `AStandbyThatOnlyClientsHeardGoesSilent`, and the script.

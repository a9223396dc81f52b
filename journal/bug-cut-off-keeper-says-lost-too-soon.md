# `cut-off-keeper-says-lost-too-soon`

It is open.

**Found by** the simulator, as seed 5025021 of 0.3.0.

**How it shows.** A home dies while its keeper is cut off from the standby, and the other keeper has just been short of descriptors. A get answers "lost" 4 s after the death, and the shard serves again, with all its data, a second later.

**Cause.** A keeper is unfit until 3 s after a shortage, and its word on a server counts for nothing meanwhile, since it could not tell a silent one. So the cut-off keeper marks the standby as down, and the shard as stranded. It yields about a second after
the other is fit again, but a client says "lost" once it has seen a stranded shard for 3 s.

**Why it is not fixed.** Trusting an unfit keeper's pulse could hold up the failover of a server that is really dead. A client that waits longer would still say "lost" after a longer shortage, and would be slower after every real loss. Neither was built.

**Test.** The script, which is expected to fail.

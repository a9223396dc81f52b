# A name that moved shut new clients out

**Found by** the simulator's seed 8812367441, and then shown on real processes by an independent test.

**Cause.** If a server's name moved while the old server lived on, keepers kept their connections to it. New clients reached the new server, and could not write.

**Fix.** Each shard dials the address of each of its copies every 3 s.

**Cost.** That is one connection for each copy in 3 s, which was not timed. Servers that hold only blocks are not dialled.

**Tests.** The story `AStandbysNameIsGivenToANewServer` with its mutant, and the script.

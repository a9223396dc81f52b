# Choosing `homes` by the homes' load

**Problem.** [Counting writers](homes-by-writers.md) spreads the homes of every group in a large fleet, however idle they are. Each home costs every client three messages a batch, and takes no message off the other homes, since
every batch still visits them all. So the rule made the peak dearer just where it was reached, from 257 clients on. Its moves also began some ten seconds into every storm, and cut all writers.

**Design.** A server's welcome tells its CPU time and bytes, and each shard's keeper asks its home every 10 s. It doubles `homes` after three such spans in which the threads were over half busy, or the link was full.

| sign of a full link | verdict |
|---|---|
| The bytes alone | Nobody knows the link's rate. |
| The prober's list of laggards | Built first, and reverted. It is meant for faulty links, and was never tried on one that is merely full. |
| **Most of 20 pings take 1 ms longer than the home's best and another server's ping together** | Chosen. They go on a connection of their own, which the server answers apart, and only while it moves 5 MB a second. |

With 700 encrypted clients on eight cores, the old rule cut 8,800 and 12,200 connections in two storms of 12 s, and left 1,180 and 107 writes unknown. One run with this rule cut 29, and left none unknown. The second and third of those runs also had [a changed budget](resting-clients.md).

**Costs.** A home is spread 30 to 50 s after its load begins, where it took about 10. A bulk load that fills a link for so long spreads the homes for good. Each shard makes a handshake every 10 s while its group could take more homes.
The rule has not run on separate machines.

**Tests.** `LoadSpreadsTheHomes` and `AFullLinkSpreadsTheHomes`.

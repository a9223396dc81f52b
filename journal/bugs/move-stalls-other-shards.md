# `move-stalls-other-shards`

**Found by** an earlier independent test. While shards moved to further homes as planned, writes to the other shards stalled.

**Cause.** A client has one connection to a server for all its shards. A move cuts the connections that own chunks in its shard's log, which left the same clients' chunks open in the neighbours' logs until a keeper timed them out.

**Fix.** A client closes the chunks of a failed connection itself, over a new one and after cutting the old one (`ReplicaSet::swap_after_cut`). Shards also take turns to move (`MovePermit`).

**Cost.** A planned move takes a second or two for each shard.

**Tests.** The stories `AClientClosesTheChunkOfABrokenConnection` and `ShardsTakeTurnsToMove`, and the script.

On a machine with two or three times as much work as cores, the script passed four runs of six, and the other two waited 291 and 320 ms. In a run that passed, nearly all of a pause was the copy of the log to the new standby, at 120 ms.
On a quiet one it passed five runs of five, with longest writes of 32, 32, 181, 194 and 201 ms against its 250.

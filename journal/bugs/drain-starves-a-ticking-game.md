# `drain-starves-a-ticking-game`

**Found by** an independent test of the core.

**How it showed.** With no fault, a drain of the home of eight shards made increments end as unknown after 10 s, in games that polled four to eight times a second and had their keys to themselves.

**Cause.** Each shard's move cuts the connection that owns an open chunk, and one connection serves all shards. A game needed about eight ticks to connect, take a chunk and commit, and the next move came sooner. It also met
the claim that it had been unable to release, and waited for that as for a rival's.

**Fix.** A write remembers the claim that it has left behind, and claims over it at once. Any writer may do that at any time, so safety does not rest on it. And a write that is 2 s old has the poll go on, from when it has a
route until it ends or must wait, for up to a twentieth of the tick.

**Tried.** Going on only once the write had room in a chunk left waits of 7 s, because the cut often came while the chunk was being taken. Starting at the route gave 3 to 6 s.

**Cost.** Such a poll takes up to 2 ms or a twentieth of the gap before it, and at most 50 ms. If a claim went unanswered and a rival got its number, that rival is overtaken once. A write waits for its own claim as before once the slot has 15.

**What remains.** The moves still cut the connection. A game whose round trip is over a hundredth of its tick gains less.

**Tests.** The stories `AWriterMeetsItsOwnClaimOnANewConnection` and `ALateWriteAsksToHurry`, and the script.

# `busy-neighbour-starves-a-key`

**Found by** an independent test of the client.

**How it showed.** A game loop that polls once a tick could not write a key that nobody else wrote, because a busy key had the same fingerprint in one of its buckets.

**Cause.** A write took the first slot with its fingerprint for its own, and learnt whose it was only under a claim, which always came a tick too late. The other key's writers never stood back for it.

**Fix.** A write that loses a claim on a slot whose key it does not know fetches that record. A slot stays ruled out until its version jumps, which any change of its key makes it do.

**Cost.** One more round trip after a client's first lost claim on a key that has request ids.

**Tests.** The story `ASlowPollerHasABusyNeighbour`, and the script, which now finds its pair of keys by the round trips of a get. It erases the candidates in blocks, which cut a run from minutes to about 11 s.

The story is the better guard. With this fix and the [later one for slow writers](one-second-tick-never-gets-its-turn.md) both taken out, on a busy machine, the script failed 1 of 8 runs, and 0 of 2 with its earlier set-up.

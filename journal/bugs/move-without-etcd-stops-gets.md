# `move-without-etcd-stops-gets` and `inserts-fail-without-etcd`

**Found by** an independent test of the keeper.

**How they showed.** If etcd went down inside the pause of a planned move or of an index's resize, that shard answered nothing until etcd returned. And while etcd was down an index could not grow, so puts of new keys
failed once it was full.

**Cause.** Every change of a view was committed in etcd before the servers heard of it. A pause ends with one such change, and a larger index takes two.

**Fix.** The servers take such a view in etcd's place, as a [draft](../../docs/protocol.md#while-etcd-is-down). The next claim of the shard stores it in etcd.

**Why it is safe.** The voters already keep one history when two etcds disagree, and a draft is like a commit to an etcd of the keeper's own that has no vote. What is new is that a successor goes on from it without an operator:

- A draft is published only once it is on a majority of the voters, with etcd counted against. So every later keeper meets it, in its claim or at the latest after it has cut the old keeper, and then claims again.
- It is also on every copy of its own and of the view before. So a copy that outlives the voters cannot pass for current.
- A commit whose outcome is unknown becomes the first draft, or else the term makes none. So etcd never holds a rival of the same term.
- A draft leaves the promise words alone, and has a word of its own with its term and revision. One that reached a minority is void once a later term has committed, and raises no doubt of etcd.
- Until then it may still be stored, however late. It can only be a fence, the end of a pause, the end of an index copy or a change of voters. So a successor frees no extents of copies in an inherited pause before it has committed.
- A draft says how many generations etcd may lack. An etcd that lacks more has gone back, and still needs `recover-etcd`.
- Clients take a draft only if the epoch word has its revision, since it is written before its quorum is known.

**Tried, and not built.** Letting gets use the fenced view would have left writes and inserts stopped.

**Cost.** A pause that etcd's failure interrupts lasts for as long as that commit waits. Each view is 20 bytes longer, and each takeover reads one more word. Requests pay nothing.

**Tests.** `tests/sim/keeper/draft_stories.cpp`, with three mutants, and both scripts. Two in five of the simulator's random runs make drafts.

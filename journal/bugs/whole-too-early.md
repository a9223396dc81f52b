# Status said "whole", and the next crash stranded a shard

**Seed 904996 on `b12b521`.** A group of four had three voters. The fourth server restarted, and the keeper committed and announced a view in which it voted, but was cut off before it could publish that. The newcomer died. Status read the published view, whose voters were all up, and said "whole".
Then the home died. With the newcomer that was a quorum of the view in etcd, so the shard waited for the operator.

| option | verdict |
|---|---|
| **Status reads the promise words, and is not whole while one shows a later view** | Chosen. The story is `AVoterDiesAsItJoins`. |
| The keeper proves that the change never spread, by the views that the former voters show | It would help only once the home had restarted. Until then the new voters have no quorum. |
| A change that never spread can be taken back | It needs a commit without a quorum of the new voters, and so a new proof of invariant 9. |

**That was not enough.** I took the time between a commit and its announcement for too short to matter, and another seed soon hit it. Status cannot see a view that only etcd has. So a server now gets its vote one commit after the view that has it as up, and its death always shows in the published view. The story is `AVoterAndTheKeeperDieAsItJoins`.

## `moved-server-counts-as-gone`

A voter whose address led to another server counted as gone, although it might be behind an address that had yet to answer. With one real restart that marked the view as unproven, and it had lost its vote by the time it turned up.

The keeper now waits with the mark while a copy is left, some address is dark, and the displaced voters would be enough. To lift the mark on their return was the other way. But by then the view's generation has passed any that they may have heard of, so their word would prove nothing.

**Cost.** If most of a group really has restarted beside a server that has long been dead, only the keeper's log names `recover-etcd --keep-survivors`, until a loss is accepted. The story is `AServerMovesUnseenAsTheHomeRestarts`.

## Seed 901613 on `b12b521`

A keeper overflowed its stack in `size_in_parts`. The first guess was a count of keys that had wrapped. In fact a new keeper had a full shard and no count yet, and `usable_bytes` took 0/0 of its keys, which became 2^63. The test is `UsableBytesOfAFullShardThatIsNotCountedAskForNoKeys`.

# Every keeper helps with a rebuild

**Problem.** Only the keepers of a group's shards rebuilt its blocks, each on the thread that also folds. A fleet's lost server has 214 GB, and each byte takes eight to be read. By multiplication that was 9 to 13 minutes,
where all the keepers' links allow about one. Adding keepers did nothing.

## How a job gets to another keeper

| way | verdict |
|---|---|
| Keepers listen, and call each other | They have no port but that of the metrics. It needs a protocol, its authentication, and new firewall rules. |
| Jobs in etcd | Several commits for each block, and a rebuild would stop while etcd is down. etcd cannot fence a server's memory either, so that would need a second mechanism. |
| Each keeper works out its share from the segment table | All must agree on who is alive, a slow keeper holds up the end, and somebody else would take the shard's extents. |
| **The job lies in the extent that is to be filled, and that extent's entry is the lock** | Chosen. A block's entry had 64 unused bits. The word that fences a writer is on the server that it writes to, and every successor reads it already, in its first sweep. |

`src/format/loan.h` has the steps. Helpers pull, so a quick keeper takes more blocks than a slow one, and nobody counts keepers. An extent table has 51 KB in a fleet, so helpers read only a notice of 8 bytes for each shard, twice a second.

The shard's keeper goes on making blocks itself, and takes them from its own offers, oldest first. So the order of urgency holds, and a cluster whose helpers do nothing rebuilds as before. That is also the case at level 3, because a keeper of 0.3 would free an extent without a cut.

## What can go wrong

| case | rule | story | mutant |
|---|---|---|---|
| A helper is paused or cut off with a WRITE on its way. The extent is used, cleaned and used again. | The shard's keeper cuts the connection that the entry names before it takes the loan back. | `AHelperWritesLate` | `take_back_without_cut` |
| The same, but the shard's keeper has died or was deposed. | A sweep cuts before it frees. | `AHelperOfADeadKeeperWritesLate` | `free_loan_without_cut` |
| Two helpers want one offer. | Only the one whose CAS succeeds writes, and only on that connection. | `AHelperLosesAnOfferToAnother` | `help_unasked` |
| A helper takes an offer just as it is withdrawn or swept. | Both are a CAS from the word as it was read, and a failure is heeded. The sweep used to ignore the result. | `AnOfferIsTakenAsItIsWithdrawn` | `take_back_blindly` |
| A source goes back to a snapshot. It keeps its incarnation, a copy checks nothing, and an old segment's records pass their checksums. | After the helper has finished, every source must answer the shard's keeper on a connection that it holds. | `AHelpersSourceGoesBack` | `trust_helpers_sources` |
| The cluster may still get a keeper of 0.3. | Nothing is lent at level 3. | `NothingIsLentAtLevel3` | `lend_beside_old_keepers` |

These need no rule of their own:

- **The target goes back.** The word "done" follows the block on one connection, so a snapshot that has the word has the block. The shard's keeper then swaps the entry on its own connection, and from there the block is like one that it wrote itself.
- **An old offer or an old "done" turns up.** Both have a ticket of 56 bits, which is a hash of the order and its nonce. The same hash shows damage to the order.
- **The segment is cleaned meanwhile.** The helper then reads reused memory. The shard's keeper finds the segment gone, and drops the result.
- **A source is damaged.** A helper checks every record and repairs none. It refuses the block, and the shard's keeper makes it. So whether to wait for a silent server is still decided in one place.

A helper reports no progress. The shard's keeper takes a loan back after four times its own longest block and a second, or after twice that block if it has nothing else to do. A heartbeat in the entry would find a dead helper sooner, but not a slow one.

With `--rebuild-mib-per-s` set, nothing is lent, since whole blocks are too coarse for a limit that acts at once.

At first a shard kept four offers open, and more as more were under way. But helpers that finish within one step are never seen at work, so `EveryKeeperHelps` failed. It now offers twice as many as were taken since its last look. That still failed 4 seeds of 80, because a keeper on a slow link looks seldom. With sixteen offers to begin with, none of 80 failed. The results below are from before that change.

## Results

`benchmarks/rebuild.py` has two shards, and links of 250 Mbit/s for the keepers. Each figure is one run. The runs were not made alternately, and other cores of the machine were busy.

| case | `b12b521` | now |
|---|---|---|
| 2 keepers, share of what their links have to spare | 82% | 85% |
| 8 keepers | 7% | 78%, 82% |
| 8 keepers, seconds until whole | 70.5 | 13.6, 12.9 |
| Keepers' CPU-seconds a GB, on links of 20 Gbit/s | 7.1 | 5.5, 6.4, and 7.1 under `perf` |
| The same with 2 keepers at 250 Mbit/s | 23 | 47 |

The 7% is too harsh, because cleaning removed over half of the lost blocks in that long run. The links were 21% busy.

**The target of 2.5 CPU-seconds is missed.** The kernel has 56% of the time, which here includes the router and both shapers. Decryption has 11%, decoding 9%, copies 9%, and checksums 5%. Cells are now read and decoded where they belong, which saves one copy.
On narrow links a slice is one cell of 16 KiB, so messages cost twice as much as before.

The simulator's seeds seldom reach a helper, since their rebuilds end before one looks. `KeepersFailWhileTheyHelp` has the random faults.

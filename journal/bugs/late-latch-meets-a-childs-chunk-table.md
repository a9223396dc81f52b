# late-latch-meets-a-childs-chunk-table

**What happened.** A put in a batch begins with a CAS of its latch from free. Nothing cuts a client that holds no chunk, so that CAS may arrive at any later time. A free latch and a free chunk entry were both zero under the copy's mask.
A child has its parent's salt, and its tables go to the lowest free extents. Those are often the ones that the split's own rehash has just freed. So the CAS could succeed in the child's chunk table, if the part was small enough for its latches to lie that early in an extent.

The keeper took the word for damage, and repaired it from the standby. If the standby had just crashed, the new one got an unknown entry, and the shard counted as whole. A crash of the home before the next two polls then **lost the whole shard**. No way to a wrong answer was found.

**Fix.** Latches have a mask of their own, so a late CAS can only take another latch. Its client finds a new epoch behind it and lets go, or the keeper frees it as stale.
A new salt for the child would have meant rewriting its index in the pause.

**The other late verbs,** where salts are shared:

| verb | why it does no harm |
|---|---|
| Taking a chunk, in a sibling's table | The entry is well formed. Its client meets the fence and writes nothing, and the chunk is closed and folded as an empty one. |
| Closing a chunk, or releasing a latch | It expects a word with its own connection in it. |
| A claim | No slot is zero, and each new one has a random version. |
| A record, a deed or a publish | Its writer has an open chunk, and is cut by the seal. |

**Test.** The story `ALateLatchMeetsTheChildsChunkTable`, with the mutant `latch_under_copys_mask`.

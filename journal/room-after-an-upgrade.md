# The room that an upgrade lost

**Problem.** `deletes-fill-the-cluster` no longer got through its set-up. It has six servers of 384 MiB at 4+1, three shards, 1.2 million tiny keys and then values of 8,000 bytes.

**Wrong guesses.** That the [berths](capacity.md) were too many. Each server keeps two, but six copies on five servers put two on some server anyway, and every segment needs all five.
And that 0.3.1 had held so much only by luck. With 1.2, 1.25 and 1.3 million tiny keys it had room for 904, 903 and 879 MiB, against 858.

The room had gone to the index. Of a server's 191 extents, by the sums of each release:

| index | kept for two copies | why |
|---|---|---|
| In 0.3.1 | 44 to 46 | Its real size. Room for a rehash was kept only when one was near. |
| Of format 3, after the upgrade | 52 | Room for a second whole index, at all times. |
| In parts | 51 | Each part counts as a table short of full, and a sweep needs one more part for each copy and one for the server. |

| option | verdict |
|---|---|
| **An index of format 3 keeps the old rule** | Chosen. Its capacity depends on its history, as it always did, until it is cut into parts. |
| Count parts as they are at rest | Not built. A failover in the middle of a sweep would find its berth too small. |
| Give shards the segments that do not divide among them | Not built. A quota is used in whole segments, so together they could take more than there is. |
| **Let the last quarter of the log's reserve overlap half of the twentieth for garbage** | Chosen. |

Writers are paced to a quarter of a log past the limit, and a restore may take half a log more, so both stay within the reserve that is left. A whole log of new data, which takes a wrong estimate, still fits with a fortieth to spare.
Shards with fewer than 40 segments are unchanged.

| cluster | 0.3.1 | before | now |
|---|---|---|---|
| Upgraded while it holds 887 MiB (`upgrade-fills-the-cluster`) | 903 | 859, and puts are refused | 903 |
| Created at level 4 (`deletes-fill-the-cluster`, unchanged) | | 858 | 880 |

**What is left.** Where the count of berths is pessimistic, as with four shards on four servers, an upgrade still loses up to 40%. The old rule kept room for the places that its ranking would choose after one loss, and this one keeps it for any places.
So the new `tessera status` now says so while the old keepers still run.

## `fold_waits_for_room`

That mutant had gone because its story no longer needed the rule. The rule still matters: room for a planned move is kept while the budget sees other room, and the budget takes all shards to be of one size.
`OnlyTheRoomForAMoveIsLeft` lets another shard take the rest. Without the rule its log fills for good.

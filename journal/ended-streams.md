# What a view says of streams that have ended

## The problem

A cold start and a refill both go by the streams that a shard's view lists. A loss or a split ended those streams, and the list was then as empty as after an archiver's failure. An independent test and a review found three results:

| script | what happened |
|---|---|
| `second-cut-finds-no-cold-start`, `power-cut-in-a-split-never-starts-cold` | The archivers said that they had fallen behind, and left the cluster to an operator. Random disasters met the first 17 times. |
| `calm-loss-demands-allow-torn` | The restore demanded `--allow-torn` in 28 of 75 partial losses, although no key was wrong afterwards. Operators would learn to pass it always. |
| `second-loss-tears-trades` | A trade that was made between two losses was torn, 1 of 200, and the restore exited with 0. |

## Options for the cold start

| option | why not |
|---|---|
| Let a sync wait until the view lists its stream | A cut before the first sync still needs an operator, and syncs would need etcd. |
| Take an empty list for "between two streams", and mark only a failure | Keepers of 0.4.0 and late drafts leave an empty list too, for an archive that may be days behind. |
| A mark with no stream's id | A disk that the first cold start had refused as old would pass at the second. |
| A new field in the view | Clients of 0.4.0 refuse a tag that they do not know. |
| **Keep the ended stream in the list, as a bridge** | Chosen. A keeper of 0.4.0 just takes it off, which is the safe side. |

A bridge lasts while the next stream gets its base with no gap and no delay of a second. A cold start in that time loses the unsynced writes since the base began, which may be many seconds of them. An operator's restore would lose the same, and no sync has covered them.

The first version failed every seed of the split's story. The child lists its new streams in a draft, and the keeper that stores the draft takes them off. That now leaves the stored bridge standing.

## Options for `--allow-torn`

The flag was demanded whenever a shard beside an emptied one had lost blocks too, which two dead servers nearly always cause.

| option | why not |
|---|---|
| Trust a shard that has never had a guard | It does not help a game that trades, and a home that dies while the archivers are out can take that flag with it. |
| Trust any stream that was listed when the loss was accepted | A commit from just before may still be on its way to the disk. |
| Let `accept-loss` wait two seconds first | It is a timer, and slows every recovery. |
| Let the streams make one more pass after the loss | That pass could take a given-up key for a deleted one. |
| **List a stream as a witness if it has synced a pass since the open transactions were ended** | Chosen. `accept-loss` already ends them by a loss of nothing, whose number comes just before. |

If the keeper hears of both numbers before a pass has been synced, there is no witness, and the flag is demanded as before.

## The second loss

No stream runs between a loss and its refill, and folding goes on. The keeper now lists a gap before it gives up more blocks in that time. Marking every second acceptance was simpler, but an operator who only repeats `accept-loss --yes` would then have needed the flag.

Each rule has a story and a mutant in `power_cut_stories.cpp`.

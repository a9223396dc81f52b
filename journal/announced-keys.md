# One figure for the keys that will come

**Problem.** A load whose index begins large enough is twice as fast: a review measured 213,000 and 204,000 keys a second against 96,000 and 94,000. `create --keys` gave that by a larger first index, which was fixed for good, and of no use to a running cluster or a restore. On separate machines, indexes were still resized 270 times after it, because placed keys make shards unequal.

| option | verdict |
|---|---|
| A larger first index | It was there, and is taken out. A wrong number wasted memory for good. |
| A call to the keeper, as inserts make | Not built. It needs no etcd, but a new keeper would forget it, and no operator could see or withdraw it. |
| **`Tuning::keys`, which keepers take as a wish** | Chosen. It needs level 5. |

Each shard expects its share and an eighth more. It grows for as many of those as would fit if they were like its latest keys, so large values take the room back. Until they have come it does not grow ahead by their rate. Homes are spread first, while the copies are small.
A restore raises the figure if the indexes are too small, and leaves it, since other parts may still be running. It edits only the spec that the views have, and does without if it cannot.

`benchmarks/bulk_load.py --keys 5000000 --clients 20 --shards 2` made 140,000 keys a second on five cores, and 157,000 with `--announce`, which includes 5.4 s of growth. The load alone made 189,000. Keepers received 412 and 333 bytes a key, and the longest pause was 157 and 85 ms. Each is one run. That is less than the review's gain, and no larger load was tried.

## A load that was not announced

With few homes, indexes could fill a home before any shard had its permit to move. An index that could not grow then refused puts as full (`rehashes-starve-moves`). It now does so only if the shard's capacity lacks the room, or its servers have no more copies than berths. Otherwise inserts wait for the moves, as they do for any rehash. My first rule asked whether a move was due already, and failed its own story: a home can fill before any keeper has raised `homes`.

## Where it meets other features

The figure only starts rehashes that keys could have started. So the rules for failovers, pauses, transactions, expiry, the archive and encryption are the rehash's own. The simulator's operator sets it at random, also to more than fits.

| it meets | rule | test |
|---|---|---|
| A full cluster | `Resizer::awaited_keys`, and a shard that is pressed ignores the figure. | `AnAnnouncementTakesNoRoomFromValues` |
| A fuller neighbour | `Budget::leaves_neighbours_room` | `AnAnnouncementTakesNoRoomFromANeighbour` |
| A split | The share follows the shard's slice. | The profile `changes` |
| A loss | An index with many lost slots doubles only if that fits. | None. Only a restore into an empty cluster was tried, with 1.5 million keys. |
| No keeper or no etcd | The figure is in each view. `tune` needs etcd. | |
| Programs of 0.4.0 | `find_fault` refuses the field at level 4. | `TakesTuningOfLevel5OnlyAtThatLevel` |

# The index: levels, and a check in every slot

**Problem.** Slots must never move, because records name them and clients swap them without a lock. Yet the index must
grow, a get must stay at one round trip for its buckets, and memory must stay under 128 bytes a key just after growth.

| option | bytes of index a key, in two copies, just after growth | verdict |
|---|---|---|
| Double, and pick the emptiest of all buckets | about 100 | With a 32-byte header, over the target. |
| **Add half, and fill old levels first** | about 60; about 85 after the first growth | Chosen. 8-byte values measured 0.70 to 0.98 of the whole target through three growths. |
| Rehash into a new table | about 60 | Changes every version token, and needs every key read. Not built. |

The first two figures are arithmetic. Each level adds 256 bytes to a cold lookup, so the first is sized from the cluster's
memory, at a slot for every 4 KiB. The main job then has one level. The price is a fixed 0.8% of the memory, which shows
when a cluster holds little: 1 GiB of large values in 10 GiB of servers took 1.25 times its size.

Growth needs only a new epoch. Nobody is cut and nothing pauses.

A slot gives 8 of its 128 bits to a check. Without it, a flipped fingerprint bit would make a present key read as absent,
which no record's checksum could catch. That left 15 bits of fingerprint, 6 of claims, and a length that is exact to 0.4%.
An empty slot keeps the id of the delete that emptied it, so that a delete in doubt can be settled like any other write.

A client may keep a compact copy of the index: see [one get at a time](lone-gets.md).

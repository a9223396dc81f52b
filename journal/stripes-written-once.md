# A stripe is written once, in segments

**Problem.** With 1,800 writers, parity that is updated in place is half-updated somewhere at every instant, and a passive
server cannot make data and parity change together. A crash then decodes a mix of old and new bytes.

| option | verdict |
|---|---|
| Clients patch parity | Needs a lock or an undo record for each stripe, and two more round trips for a write. |
| The keeper refills holes and patches parity | Less copying, but a reader that is decoding can meet a stripe that is changing. Not built. |
| **Records start in a copied log, and the keeper writes whole new stripes** | Chosen. Nothing points at a stripe until it is all there. |

The price is cleaning: [folding-cost.md](folding-cost.md). Bytes written to stripes, over bytes folded, are 2.7, 2.8 and 3.4 at
50%, 70% and 85% full with uniform keys, and 2.1 on the main job.
At 50% full the figure is set by the 22% garbage allowance, not by free memory: the memory target of 1.5 times leaves no
more (measured: 1.47).

## How a slot names a record

| option | verdict |
|---|---|
| Server and offset | No map to cache, but a rebuild must rewrite a slot for every record that it moves. |
| A stripe number | 750,000 stripes at the fleet's size, always changing: too many for a client to cache. |
| **A segment and an offset** | Chosen. A segment is k+m extents, so there are a few thousand. Rebuilding or draining changes one word of its entry. |

Records are dealt over a segment's columns in 16 KiB cells, so nothing is padded but the last stripe of a round, and a
4 MiB value needs no special case. Stripes have no header or generation: a record checks itself, and a stale entry or a
wrong decode fails that check. Bands with fixed members were dropped too. Each segment picks its own servers, so adding,
draining and losing a server are one mechanism.

**Wrong guesses.** That a group with too few servers up could put two columns on one, as the starting design says. The
simulator lost acknowledged data to a single crash that way, after pauses alone had thinned the group. New segments are
now narrower for as long as the group is short. And that clients would seldom miss a segment's entry: a new one appears
several times a second, so busy clients read the next two ids ahead.

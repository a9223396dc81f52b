# Logs that change size

**Problem.** A shard's log was sized at creation. With 7,200 writers, one of 256 MiB has 0.4 s of slack, and a keeper's death stops folding for 1.5 s. Nothing but a new cluster could mend that.

Two things tied the size down. A slot's address is in the log if it is below the log's size, and segments start there. And the chunk table, the fill table and the segment table lie end to end before the log.

| option | verdict |
|---|---|
| New copies with another layout, by a planned move | Not built. It copies the whole index for a change of the log, needs room for two copies, and leaves the addresses as they are. |
| Larger units, and as many of them | Not built. The log must be empty at the change, and it would hold no more writers, since each takes a unit. |
| A second log at the top of the addresses, with tables of its own | Not built. Only this would let a cluster of format 3 grow. But every reader of a log would have two, and a sweep could not find the owners of a dropped copy's chunks. |
| **Leave addresses and table entries free at creation** | Chosen. It costs at most 2 GiB of a shard's 512 GiB of addresses, and the tables lie in what was padding. |

So growing adds extents between the log and the index, and shrinking takes them out. No record or slot moves. Both need a new epoch, because a client that knew a smaller log would take a slot that points beyond it for damage.
A log shrinks in two steps, since under load its upper half would never be empty by chance: the view first tells writers to keep out of it, and the pause checks the sealed table. The mutant `shrink_over_chunks` leaves that check out.

An address beyond the log, from a hint or from damage, reads the log's last eight bytes. I first meant to wrap it round. But the repair of a slot accepts a guess whose record it finds, so a flipped high bit would have been confirmed.

## When

The keeper samples once in the life of a chunk. A log should have twice its open chunks and three seconds of writes in its first three quarters, which is what `tessera size` plans for. It grows after ten samples in a row, straight to the least size that they
called for, and halves after six hundred that needed a quarter of it.

Seconds in which writers were paced count only for their open chunks. Folding is then the limit, and a larger log would only lengthen a failover. My first rule was "paced at any time in that second". On real processes no log ever grew:
at 20 MB/s a log of 32 MiB sets a pace for some milliseconds after nearly every fold. The stories had not shown that.

## Room

Capacity counts the first size alone, so it is still a function of the spec and the keys. A log grows only if 1.7 times the data and the whole new log would fit with every berth that much larger, at the present `homes`. It shrinks when 1.35 times would not,
which is before homes spread, at 1.17. So a cluster that is over about 60% full has logs of the first size, and `--log-size` still matters for one that is to be both full and busy.

## Left

- A cluster that release 0.3 created has no addresses to spare, and keeps its logs' size.
- A shard with a small log keeps only berths of its own size clear. If blocks fill a larger berth, it is that shard's log which gives way, within some seconds.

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

The keeper samples once in the life of a chunk. A log should have twice its open chunks and three seconds of writes in its first three quarters, which is what `tessera size` plans for. It grows after ten samples in a row, straight to the size that three of them
called for, and halves after six hundred that needed a quarter of it.

Seconds in which writers were paced count only for their open chunks. Folding is then the limit, and a larger log would only lengthen a failover. My first rule was "paced at any time in that second". On real processes no log ever grew:
at 20 MB/s a log of 32 MiB sets a pace for some milliseconds after nearly every fold. The stories had not shown that.

## Growing under load

**Problem.** Each growth gave a second or two with a p99 of 25 to 260 ms. It sealed the log, and a seal cuts connections, which a home's four shards share. And a new cluster's logs often grew twice, because the least of ten samples chose the size: a load takes time to rise, and a small log holds it back.

| option | verdict |
|---|---|
| Wait for writers to close their chunks, and cut only the rest | Not built. A writer learns of the fence at its next tick, so the pause would be over 50 ms. |
| No new epoch: a larger log in a later revision | Not built. A client's layout belongs to its route, which it replaces only with the epoch, and clients of 0.4.0 would take the new slots for damage. |
| Start with the largest log | Not built. A quiet cluster would carry it for ten minutes. |
| One commit, from an active epoch to the next | Not built. It would save about 10 ms once, and needs an exception to invariant 8. |
| **Fence and activate, with no seal** | Chosen. The extents and their table entries are also prepared before the fence. |

It is safe because nothing that a late verb relies on changes: the copies, the slots and their claims, the deeds and the log's addresses all stay, and nothing is replayed. A write that was logged in the old epoch keeps its chunk open on the home, so no fold drops it, and the next seal cuts its owner.
The view's ending says that nobody was cut, which a write in doubt already reads as "nothing is known". Held numbers end with the epoch on the client's side. Clients of 0.4.0 have the same code for both.

These are 20 s from a new cluster of ten servers on 32 cores, with 200 clients and 3.9 million operations a second. Old and new alternated, and the new build also had [cheaper folds](dead-frames.md). The host took 30, 27 and 51 CPU-seconds from the old runs, and 2, 4 and 51 from the new, so only the third pair is even.

| | growths of four logs | pauses, ms | the worst second's p99, ms | the longest wait, ms |
|---|---|---|---|---|
| Old | 4, 8, 7 | 23 to 67 | 1,527, 174, 940 | 2,131, 507, 1,738 |
| New | 4, 4, 4 | 11 to 38 | 24, 15, 201 | 104, 43, 566 |

The usual p99 was 8 to 11 ms. In the third new run it was 10 to 18 before the growth, and stayed over 35 for the ten seconds after it. That was not traced.

| it meets | what holds, and where |
|---|---|
| A failover or the keeper's death, at each step | Extents that no view names are swept. After the fence, the next try is an ordinary failover, which seals. Seeds grow logs among their faults. |
| A writer's pause or death | `LogFolder::watch` cuts the owner of an old chunk, of any epoch. `ALogGrowsPastASlowWriter` publishes across the growth, and then loses the home. |
| Unknown outcomes, ids, order, intents, expiry, deletes | The client's rules ask for a replay, a rehash or a cut (`client/write/logged.cpp`), and never for a new epoch alone. |
| Rehashes, splits, drains, backups, losses, a new level | Each has its own fence and seal. `Worker::follow` grows a log only if nothing else is to change. |
| The archive | A frame stays pending until its chunk is closed, and syncs start again in a new epoch. |
| A full cluster; no etcd | `Budget::has_room_for_log`, and drafts, as before. |
| Bindings, encryption, size | They do not see it. |

## Growing with no pause

**Problem.** The fence and the activation were still [the peak's slow second](time-at-the-peak.md). The pause itself is short, but each client meets the new epoch in the middle of a tick. That tick's batches fall apart into rows, 120,000 gets and 35,000 puts in all, and the backlog then drains on cores that have little to spare.

| option | verdict |
|---|---|
| Grow after fewer samples | Not built. It would only move the slow second into a benchmark's warm-up. |
| One commit to the next epoch | Not built. The batches would fall apart all the same. |
| One commit within the epoch | A trial, and unsafe in two ways. A draft that falls short of its quorum may be stored late, after the next keeper has swept the extents that it names. And a writer could use a view that only one server has, which `recover-etcd` might not find. |
| **Three commits within the epoch** | Chosen, from level 5 on. The first sets `log_grows_from`, which holds writers back and keeps a later keeper from sweeping before it has committed. The second adds the extents. The third comes when every copy has the second, and 250 ms later, by when busy readers have fetched it. |
| Touching the new pages first | Not built. Servers in production are prefaulted. Without that, 2 GB of first writes cost 1 ms of p99 where the host had backed the pages before. |

These are single runs of 220 clients on 32 cores, 18 of them the clients', with the trial in place of the three commits. Cells give the p99 of gets in ms.

| | the seconds before | the worst of the growth | gets and puts that left their batches in it |
|---|---|---|---|
| A new epoch, prefaulted | 7.8 to 8.5 | 42.5 | 121,000 and 42,000 |
| The same epoch, prefaulted | 7.5 to 7.9 | 8.7 | 0 and 21,000 |
| A new epoch, and the machine's first run | 8.1 to 10.1 | 138 | 140,000 and 87,000 |
| The same epoch, not prefaulted | 7.4 to 8.2 | 8.9 | 0 and 24,000 |

A client makes a new route when the log's extents change, as it already did when a copy's server got another address, so one tick's puts still wait for a chunk. With the three commits, 260 to 280 clients and no prefaulting, that second had 11 to 15 ms, and 40 to 58 at a load that was not held.

700 seeds passed on a build whose logs grow after three samples and shrink after twelve. A log grew within its epoch in 300 of them, where 18 of 400 usual seeds reach that.

| it meets | what holds, and where |
|---|---|
| The keeper's death, at each step | The next keeper's first act is the third commit. `may_end_in_a_draft` keeps it from sweeping until then. `TheKeeperDiesBeforeALogHasItsExtents` and `TheKeeperDiesBeforeWritersEnterALargerLog` then kill the home. No story stores the second commit's draft late. |
| A failover, a split, a drain, a backup, a loss | Each takes the view as it is, with the field. The growth runs between the scheduler's steps, and only while the shard serves (`Worker::step`). Seeds grow logs among their faults. |
| A rehash | It has laid out copies with the old log, so `Rehash::outdated` starts it again, as the new epoch did. `ALogGrowsInARehash` catches `rehash_outlasts_growth`. |
| A paused client, a slow poller | Its old layout is right for all that it covers. `fetch` takes an address beyond it for trouble, and not for damage. `AReaderWithTheOldLayoutMeetsTheNewPart` catches `larger_log_is_damage`. |
| etcd goes back | The log can grow twice to one size in one epoch, by other extents. An independent test found that a client which slept through that kept its route, and [lost its puts](bugs/regrown-log-keeps-an-old-route.md). |
| Unknown outcomes, ids, order, intents, expiry, deletes, the archive | They go by epochs, slots and chunks, and none of those changes. |
| Programs of 0.4.0 | Level 4 keeps the fence, and cannot store the field. Two stories run at level 4. |
| A full cluster; no etcd | `Budget::has_room_for_log`. All three commits may be drafts. |
| Bindings, encryption, size | They do not see it. |

## A large first log

`--log-size 512MiB` on servers of 4 GiB gave four homes and 21 messages a tick in place of 13, although logs that grow to that size stay on one. The copies of an empty group were spread once they took a third of a server.
What a log has beyond the usual size now counts only once the copies take two thirds. Keepers still spread the homes as the group fills, and log that. Refusing such a `create` would have broken commands that the manual allows, and a higher limit for all copies would have gathered the homes of small servers.

## Room

Capacity counts the first size alone, so it is still a function of the spec and the keys. A log grows only if 1.7 times the data and the whole new log would fit with every berth that much larger, at the present `homes`. It shrinks when 1.35 times would not,
which is before homes spread, at 1.17. So a cluster that is over about 60% full has logs of the first size, and `--log-size` still matters for one that is to be both full and busy.

## Left

- A cluster that release 0.3 created has no addresses to spare, and keeps its logs' size.
- A shard with a small log keeps only berths of its own size clear. If blocks fill a larger berth, it is that shard's log which gives way, within some seconds.

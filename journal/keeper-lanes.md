# A keeper's jobs, side by side

**Problem.** One loop ran all of a shard's jobs. With extents of 64 MiB a step of a rebuild took seconds, so the log filled, and a home's death made writes wait up to 10 s for most of
a 40-second rebuild. A new keeper read the whole index before it could clean.

| option | verdict |
|---|---|
| Smaller steps in the same loop | Not built. Folding would still wait out every other job's round trips. |
| A thread for each job | Not built. By the figures in [folding-cost](folding-cost.md), a GB of log costs a keeper about 1.5 CPU-seconds, so a group's peak is under half a core for each of four shards. The limit was waiting, not the processor. |
| **Coroutines on the shard's thread, in lanes, with one lock on the slots** | Chosen. |

Folding and cleaning copy at the same time, and hold the lock only to change slots. If the lock has been held since a job read its slots, it reads them again. Without that, a cleaner could save an
old version over a newer one, which the mutant `publish_stale_slots` shows. All steps end at least four times a second so that the view can change, and folding is the last to stop.

## What a successor needs

The keeper saves each segment's live bytes and first expiry beside the checkpoint, with a seal that it clears ahead of each change. Saving once a second with no seal would be simpler, but
each keeper's death would leave an error for good. With a broken seal the figures still serve as an estimate, and a paced count corrects them. After a failover that count does read the index,
but nothing waits for it.

## Folding while the index is copied

A dropped copy can stand in for the new standby's index only while nothing has been folded. At a fleet's size the copy takes longer than the log lasts.

| option | verdict |
|---|---|
| Merge the dropped copy with the slots that the new standby has | Not built. Its memory would have to be cleared first, which takes half as long as the copy. |
| Replay the stripes that were written since | Not built. Tombstones would have to go into stripes too. |
| Tell the new standby's slots from unwritten memory by their checks | Not built. A flipped bit would then pass for unwritten memory, and bring an old value back. |
| Give the dropped copy up if its server refuses connections and the log is a quarter full | Built, and last in `e3b5a02`. A firewall or a relay can refuse for a live server, and one crash during the copy then lost the shard. Behind a silent server, writers still waited for the whole copy. |
| **Each fold logs a note of the slots that it has moved** | Chosen. It needs no guess about the server. The notes travel with the log, and have its checks against damage. |

A note takes 20 bytes for each live record, so the log lasts about 60 times as long with values of 1,200 bytes, and 6 times with the smallest. Those ratios are worked out, and not measured. Writers still wait if
the notes fill the log. Cleaning first waited for the copy, and [now has notes of its own](cleaning-beside-a-retired-copy.md).

## What keepers cost

The goal was to halve it, and that was not reached. On a very busy machine the main job's keepers spent 13% of their time in `memmove`, 21% on the kernel's copies and fresh pages, and 15% on
wake-ups, with no single function of ours above 2%. The levers that are left all move fewer bytes, and none was built. Of about 170 MB a second, a directory in each chunk would save 37, by not reading
dead frames, and reading only a victim's live records would save 23. When idle, most of the cost is messages that watch the servers, and etcd.

## Purging deleted values

| option | verdict |
|---|---|
| Wipe each extent and chunk when it is freed | Not built. It would double what keepers write, and garbage that is never cleaned would stay. |
| Rewrite only segments with dead records | Not built. It needs a mark that survives keepers, and under any real load every large segment has one. |
| **Paced passes that rewrite every segment, and then wipe whatever holds no record** | Chosen. With a promise of a day, it adds about 4% to what the example fleet's keepers move. |

On real processes under load, with a promise of 40 s, the values were still on two servers after 13 s and on none after 23 s.

The simulator found two faults in the first version. A pass wiped the end of a copy that a commit with an unknown outcome had just given to the index. And each rewrite of an abandoned
transaction's record began its wait again, so frequent passes kept it for ever.

## Faults on shards of a fleet's size

This is one run of `benchmarks/large_shards.py` on `736cbef`, with `--keys 10000000 --rate 250000 --seconds 24`, on a machine that other work kept overloaded. No operation failed, and p99 was normally 11 to 13 ms.

| Event | Longest wait | Worst p99 of a second, from 3 s on | Until whole and at rest |
|---|---|---|---|
| A home is killed | 311 ms | 41 ms | 26 s |
| It returns | 189 ms | 16 ms | 6 s |
| A keeper is killed | 60 ms | 28 ms | under 2 s |

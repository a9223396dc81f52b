# Why a put waited 11 s on a slow link

**Problem.** An hour of `tessera chaos` failed when a server was killed while all were delayed by 20 ms. The relay then gives a
round trip of 40 to 80 ms, and about 12 MB/s on a connection. `SlowLink.*` sets this up with six writers of small values and two
of values up to 2 MiB. Its first runs waited 7.1 and 9.4 s. Each write that waited long was made to print its steps.

**The cause was starvation on a key, and the failover only added to it.** The longest waits began seconds before the kill. Six
clients raced for each of 16 keys, a turn took 400 ms, and whoever looked first won. One in a hundred then loses for 10 s. The
priority word should have stopped that, but a shard had one for all its keys, and others cleared it after a fixed 400 ms.

| change, each on top of the last | longest wait of small requests, two runs | of large ones |
|---|---|---|
| None | 7.1, 9.4 s | 5.9, 4.8 s |
| 32 priority words, patience that follows the round trip, and queued writes that join a waiting one | 7.3, 8.4 s | 6.1, 5.3 s |
| The log is given in six batches at once, and plain puts join too | 5.5, 7.2 s | 3.7, 7.6 s |
| A holder passes the word on once it has its claim; the index is copied eight parts at a time; a reserved run is folded first | 5.7, 5.5 s | 3.4, 3.7 s |
| 100 ms older is enough to take the word, and not a quarter older | 5.0, 4.8 s | 4.1, 3.5 s |
| Keys probe 8 words, and no longer share one | 5.6, 4.6 s | 6.8, 3.1 s |
| Only cut chunks are folded twice, and shards take different extents | 5.1, 4.5 s | 3.6, 4.1 s |

The runs differ by a second with the hash seed, so the last three rows are told apart by their traces and not by these figures.

**What is left** is a round of all writers (1.3 s), the failover (0.5 s to detect through a relay, and 1.1 to 2 s), and most of
another round. The goal was half of the promise. Seven runs of 24 missed it, by up to 1.7 s, so it is a benchmark
(`benchmarks/slow-link.sh`), the test holds the promise itself, and `TheHomeDiesOnASlowLink` holds 5 s in the simulator.

A lost home at m = 1, with 15 MB of log, took these steps before the changes:

| step | round trips | ms |
|---|---|---|
| Fence | 1 | 45 |
| Take extents | 3 to 9, as four shards raced for them; now 3 | 120 to 370 |
| Seal the log | 1 or 2 | 45 |
| Give it | 2 for each 2 MiB, one after another; now bound by the slower of the two links | 2,900 |
| Segment tables, commit, replay, commit | 6 | 290 |

| other option | verdict |
|---|---|
| A queue of writers in the slot | The slot has no spare bits. Not built. |
| The priority words inside the signs that every round reads | Four words would more than double that READ. They are read apart, every 5 ms. |
| Withdraw from the word on getting the claim | A client that polls 20 times a second would be claimed over. The next holder is patient instead. |
| Give the log to a new standby after the shard resumes | It would halve the pause, but changes the protocol. Not built. |

**Wrong guesses.** That it was a large put waiting for room: those waited less than the small ones. That a word for each key would
be enough: the word fell free at the moment that the slot did, so every second turn still went by luck. And a line for log room that
had stood for 250 ms was taken for overload, so one large put got all writes to its shard refused with the log 70% free. That now
takes a pace from the keeper or four full looks, a line of eight, and no failover in the last 10 s. A log that fills while no keeper runs is
still refused as busy, so the recorder of `tessera chaos` now repeats such a request and counts its wait from the first try.

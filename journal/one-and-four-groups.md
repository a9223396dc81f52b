# One group and four, on separate machines

**The question.** One machine runs out of cores before it has loaded one group, so it cannot say whether four groups carry four times as much. Do they reach 85% of that, with the main job's keys and with placed ones? What binds, and is a crash at 70% of the top rate over in 10 s when the links are real?

The smallest cluster that answers it has four groups of ten servers, with enough keepers and client machines to saturate them. It starts as one group, and the others are added only once that has been measured.

## Method

A group had ten servers at 8+1, with 20 shards and ten homes, four keepers and ten client machines. Each machine had four virtual cores. A link carried 3.0 Gbit/s, with a round trip of 2 ms. The network is a tunnel that took about half of a busy machine's CPU time, and processors differ by up to a factor of two.
All traffic was encrypted. Each client machine had 1.6 million keys of 1,200 bytes of its own, half of them placed, and its clients made ticks of 970 operations. A run is 12 s after 3 s of warm-up, which is too short for cleaning to settle. `benchmarks/many_machines.py` adds the figures up.

## The first run, at `958a0796`

Times are those of the median machine and of the worst. No answer was wrong, and no write was lost.

| groups | keys | offered, millions | done | median, ms | p99 of gets, ms | messages for 1,000 | servers' links |
|---|---|---|---|---|---|---|---|
| 1 | plain | 0.39 | 0.39 | 6, 8 | 9, 21 | 41 | 12% |
| 1 | plain | 1.55 | 1.55 | 9, 17 | 20, 42 | 46 | 46% |
| 1 | plain | 2.33 | 2.32 | 12, 21 | 27, 57 | 49 | 68% |
| 1 | plain | 3.10 | 3.08 | 29, 47 | 82, 99 | 40 | 99% |
| 1 | placed | 3.10 | 2.95 | 40, 398 | 671, 6,040 | 18 | 80% |
| 4 | plain | 1.55 | 1.55 | 10, 15 | 32, 37 | 166 | 12% |
| 4 | plain | 6.21 | 6.12 | 55, 84 | 317, 629 | 86 | 47% |
| 4 | plain | 9.31 | 9.15 | 74, 1,309 | 132, 3,389 | 74 | 70% |
| 4 | plain | 10.86 | 7.11, with 98 failures | 1,124, 5,369 | 7,617, 11,274 | 37 | 63% |
| 4 | plain | 10.86 | 10.36 | 95, 646 | 430, 2,617 | 60 | 81% |
| 4 | placed | 9.31 | 9.15 | 11, 43 | 40, 4,563 | 27 | 74% |
| 4 | placed | 10.86 | 10.55 and 10.47 | 18, 2,986 | 78, 6,442 | 29 | 84% |

One group is bound by its servers' links. Four did 85% of four times that for 12 s, but some machines were falling behind, so that is no rate to run at. With placed keys the median machine saw the same latency on four groups as on one. With plain keys it was five times that from half load on, while links and processors were half idle, because the throttle held batches.
Some machines that fell behind had no CPU time left. Two others did so in every placed run with half of theirs idle.

Once cleaning runs, keepers receive 27% of all that the servers send.

| fault | load | p99 before, ms | in the seconds after it | longest wait | failed or unknown |
|---|---|---|---|---|---|
| A home loses power | One group, 2.13 million, links 73% used | 35 to 80 | 901, 646, 234, 241, 989, 372, 122, 128, 216, 291, 104, and 280 to 770 for 7 s near the rebuild's end | 6.1 s | 5 |
| A home loses power | Four groups, 6.2 million | 95 to 120 | 943, 110 | | 0 |
| A home is cut off | The same | | 1,283, 1,291, 165 | 4.8 s in the whole run | 0 |
| A keeper loses power | The same | | 488, 155 | | 0 |

Two thirds and more of each pause was the log's transfer to the new standby. After each loss a shard that had lost nothing moved its standby, and paused twice. On the one group, 2.7 GiB were not yet rebuilt after 60 s.

**A mistake.** The samples of status from the four groups were too large to be collected, and the machines had gone when I noticed. So it is not known whether the logs of the two slow machines' shards were full.

## The second run, at `dd5d2f0c`

**The question.** The collapse and the machines that fell behind were never reproduced on one machine. Since then a full batch is never held, logs grow with their load, and puts use deeds. Are four groups now steady at 85% of linear?

**They are not, and this run was worse.** It had other machines, of which one server and several clients were much slower than the rest, and no control. So it does not show whether the code has become worse. One client machine never finished its load, and 39 took part. No answer was wrong, and no write was lost.

| keys | offered, millions | done | median, ms | p99 of gets, ms | messages for 1,000 | failed |
|---|---|---|---|---|---|---|
| plain | 6.05 | 5.86 | 61, 3,322 | 382, 6,778 | 110 | 0 |
| plain | 9.08 | 8.45 | 189, 6,778 | 2,483, 13,690 | 54 | 39,372 |
| placed | 9.08 | 8.85 | 12, 2,584 | 52, 7,248 | 15 | 0 |
| placed | 10.59 | 9.71 | 15, 7,181 | 78, 13,019 | 15 | 223,564 |
| plain | 10.59 | 4.46, on the 37 that had reported | 4,832, 12,214 | 15,435, 18,522 | 65 | 22.7 million |

A tick with placed keys now takes half the messages. In the collapse the median server used 43% of its processors and 42% of its link, and the slow one about 80% of its processors. The first failure on most machines was a full log, and on five it named the slow server.

These are the suspects, and none has been tested.

- A client with plain keys uses every server, so one that is past its limit fills every client's budget. The throttle now gives no rest to a lone late home among many.
- That server's logs are then folded through the same full link.
- Logs began at 32 MiB and were still doubling during the runs, with a pause of 100 to 200 ms each time.

One machine can test the first two, with forty servers of which one has a slower link.

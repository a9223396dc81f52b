# When writes outrun folding

**Problem.** Overload must slow callers down, and it collapsed instead. At 85% full 16% of operations failed with "the log is
full", and 64 clients could not load 23 million keys. The log was the only push-back, and every waiting write searched it by
itself, every 15 ms: 46 round trips for each put in a flood. That kept the home busy, and so the keeper slow. Unlucky writes
waited out their deadlines, some while they held a claim or had logged, and they filled the limit on requests in flight.

The flood below is 64 clients that each keep 4,096 puts of 1,200 bytes in flight, on uniform keys, beside a light client and
one that puts 4 MB values. Each cell is one run on a quiet 32-core machine.

| | before (`d7f03d1`) | after |
|---|---|---|
| puts a second | 83,000, with 130,000 failed and 459 unknown | 242,000, with none |
| their p99, and longest wait | 10 s, 10 s | 1.4 s, 2.6 s |
| the light client's p99: gets, writes | 23 ms, 847 ms | 10 ms, 19 ms |
| the longest 4 MB put | 750 ms | 461 ms |

## What was built

| part | why |
|---|---|
| One line of writes for each client and shard | Only its head looks for room. A write keeps its room from before its claim. |
| A pace from the keeper | Equal shares, and a log that is never quite full. |
| A word that reserves a run | A long frame finds no run in a log that is in pieces, and a slow writer loses every race. |
| `TESSERA_BUSY` once the line has stood for 250 ms, and an eighth of the limits for gets | Bounded waits, and a caller that knows. |

## Who sets the pace

The measure is the puts of eight flooding clients in the simulator, against a slow keeper, from the fewest to the most.

| option | puts | verdict |
|---|---|---|
| Each client delays by how full its last few windows of the log were | 278 to 736 | Whoever looks first after a fold sees an empty log, and takes all of it. |
| The same, with an estimate that falls only with time | 246 to 512 | Still unfair, and it would mistake one full window for overload. |
| The same, averaged over 300 ms | 124 to 840 | A client that waits sees mostly a full log, and so waits longer. |
| The keeper publishes one figure, and a fold takes the whole log | 259 to 539 | The log swings between full and empty, and the figure with it. |
| **The keeper publishes one figure, and a fold takes part of the log** | 140 to 170 | Chosen. |
| A ticket queue in the home's memory | | Not built. With only CAS, 1,800 clients would fight over its counter. |

The figure doubles with the backlog that folds leave behind, both its present excess and its sum over time. So it finds its
level for any number of clients, which nobody has to count.

The last row's lower total is the price of small folds when a keeper is bound by round trips. One seed in a million then starved
a put behind a keeper that took 200 ms for each fold. A paced fold now takes a third of the log, and others a sixth.

**Wrong guesses.** That private estimates of one log would agree. That a writer starves only when it sees no room: one that
polls every 40 ms saw room at most looks, and was always too late. That the holder of a reservation should insist on its run: it
then failed there for seconds, probably on what its own tries had left on the standby, so it now moves on after a lost race.

## Dead clients in the way of a large write

An independent check saw a 4 MiB put wait up to 8.7 s, with its client's other writes behind it, and took it for a lost wake-up.
A print of the chunk table showed the cause. Each dead client leaves a chunk open until it is cut, which took 3 s, or 6 s when cuts
kept coming. A dozen of those leave a 32 MiB log no run of 4 MiB, and a reservation cannot free them.

| option | longest wait of a 4 MiB put, while several clients die each second |
|---|---|
| Wait for the usual cut | 4.6 and 3.9 s |
| **Once a reservation has waited 1.5 s, cut the owners of chunks in it that are as old** | 1.7 and 2.0 s |
| A second line, so that small writes pass a large one | Not built. It would spare the small writes, and not the large one. |

The story is `DeadClientsLeaveNoRunForALargeValue`.

## Large writes in each other's way

With no fault, a 4 MiB put was seen to wait 3.1 s for a run. To find out why, each try that came after 100 ms printed the reservation and
what lay in it. The load was 12 recorders of values from 2 to 4 MiB and three of small ones, on six cores that ran two campaigns as well.

No chunk was cut, and no pace was set. A wait was a series of small setbacks: a race lost for a run that looked free, the reservation
lost to another large writer, and a small chunk that was taken inside the run just before it was reserved, and stayed open. Where the
processors were saturated, a try took up to 300 ms, and the longest wait for a run was 2.3 s.

| option | wait for a run, in three runs of 15 s: p99 | longest |
|---|---|---|
| **As it is** | 515 to 659 ms | 0.95 to 1.74 s |
| A large frame reserves at its first miss after 10 ms, and not at its fourth | 438 to 709 ms | 0.79 to 1.50 s |
| Choose the run afresh at every fourth try, and prefer open chunks that are large, which close soonest | 514 to 607 ms | 1.06 to 1.70 s |
| Both | 541 to 655 ms | 1.10 to 1.29 s |

None stands out from the noise, so none was kept. The log has room for only 15 values of 2 MiB, so the likelier remedy is a larger
`--log-size`, which was not measured.

## A burst that outlasts its deadlines

**Problem.** A burst that came before the line had stood for 250 ms was bounded only by the in-flight limits. Three loads showed it:

- *The burst:* 24 clients that each try to keep 1,000 puts of 200 kB in flight, on one core.
- *The recorders:* 12 with `--value-size 2097152 --keys 100 --hot-keys 0 --mixed-keys 0 --rate 32` and three of small values, for 15 s on two cores.
  That is about 20 s of work.
- Seed 373929 on `51fdfa7`, where inserts wait for a slow keeper to grow the index.

| option | verdict |
|---|---|
| End a write that has waited long as busy | Not built. Later writes of its key would pass it, and every caller would need a second way to retry. |
| A fixed limit on a shard's unfinished bytes | Not built. What one client needs on a slow link is minutes of work for a client among a thousand. |
| **What the log took from the client in the last half second, between 1 and 4 MiB** | Chosen. The sum over all clients follows the rate of folding, and nobody counts them. |

The figures below are with the changes of the next section too. The machine was busy with other work.

| | before (`b746fd0`) | after |
|---|---|---|
| The burst: puts that failed, in two runs | 9,081 and 12,419 | none |
| Its longest wait, and puts a second | 22 s; 557 and 752 | 2.4 s; 1,174 and 1,206 |
| The recorders: longest wait from acceptance | 15 s, their deadline | 2.6 s |
| From the first try | 11.5 to 15.2 s, in four runs | 6.4 to 9.9 s, in seven |
| The small recorders beside them | 0.7 to 1.6 s | 0.2 to 0.5 s |
| The flood, on five cores: puts a second; p99 | 310,000 and 327,000; 1.9 s | 312,000 and 326,000; 1.0 s |
| The main job: operations for each CPU-second | 334,000 and 382,000 | 350,000 and 385,000 |
| Loading a million keys | 3.0 to 3.4 s | 3.1 to 3.6 s |
| Restoring them | 2.6 to 3.1 s | 2.8 to 3.3 s |
| Restoring 500 values of 2 MB | 1.1 to 1.5 s | 1.2 to 1.4 s |
| The gateway, `--unordered`: thousands of pipelined `SET`s a second, of 1,200 B; of 100 kB | 108 to 238; 3.1 to 5.9 | 108 to 200; 3.3 to 6.2 |

More refusals showed a flaw in the gateway. A refused connection tried again every millisecond, and pipelines refilled the room in the turn in which they
made it, so it could wait out its timeout. Refused connections are now woken first, in order.

**What remains.** Refusing makes no work faster. At `--rate 40` the recorders' own queues pass 10 s, and that seed's burst would still take as long from
its first try. A client that has seen no overload accepts 1 MiB for each shard, so enough clients that burst at one moment still outlast their deadlines.
So can a client's first updates, whose size it cannot know.

## A fair turn for large writes

The earlier options stayed in the noise because real processes on busy cores are a poor instrument. The simulator is a better one: eight quick clients
and eight slow ones write records of a fifteenth and a ninth of the log. The table has the slow ones' longest wait, as the mean and the worst of ten seeds,
when a turn of their loops takes up to 200 ms.

| option | mean | worst | verdict |
|---|---|---|---|
| As it was: twice the holder's age takes the reservation, by CAS | 4.9 s | 6.8 s | |
| Any older writer takes it, and keeps the run that was being cleared | 4.9 s | 6.9 s | A slow client's CAS fails, because quick ones keep changing the word. |
| **That, by a WRITE** | 3.7 s | 4.5 s | Kept. |
| That, with the holder's age from the wall clock | 3.6 s | 4.3 s | Not worth trusting clocks for. |
| **A try counts towards the pause after it,** alone | 4.0 s | 5.1 s | Kept. |
| Reserve at the first miss, alone | 5.2 s | 6.5 s | |
| Give up the word in the message that takes the run, alone | 4.8 s | 7.0 s | |
| The holder looks every 4 ms; a large writer takes no small chunk ahead | | | No gain beside the others. |

**Standing back** is a trade-off. A large frame takes no run while the holder has waited twice as long. `2c5b18c` is without that rule.

| | without | with |
|---|---|---|
| The recorders at `--rate 28`: longest wait, in three runs | 5.0 to 8.7 s | 5.2 to 6.3 s |
| 16 writers of 4 MiB beside 16 of 2 MiB, on three cores: their puts a second | 65 to 70, and 123 to 139 | 74 to 80, and 119 to 124 |
| In the simulator, with turns of up to 16 ms: the mean longest wait | 1.4 s | 1.2 s |
| With turns of up to 200 ms: the quick clients' puts | 580 | 310 |

It was kept for the larger values' sake. Its price is that quick writers of large values wait for a very slow one.

**The pace counts bytes.** A chunk used to count as at most four usual ones. In `LargeAndSmallWritersGetEqualBytes` the large writers got 3.6 times the
bytes of the small ones, and now get about the same. A wait is cut off at a second, because with many clients an equal share would take many. Beside the flood, a writer of
4 MB values went from 18 puts a second to 11.

**A wrong guess.** That the recorders' long waits were mostly unfairness. Their cores were never idle, and most of a wait was a queue of their own writes.

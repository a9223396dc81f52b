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

**What remains.** A burst that is accepted before the line has stood for 250 ms is bounded only by the in-flight limits, and
can outlast its deadlines. The pace counts chunks, so a writer of 4 MiB values gets up to eight times the bytes of others.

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

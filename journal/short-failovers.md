# Where the wait goes when a server fails at the peak

**Problem.** At 70% of the peak, a killed home may cost 250 ms, a silent one 1 s, and a drain or a keeper's death 250 ms. All of those were missed.

The runs are `benchmarks/faults.py --timeline --keys 250000 --rate 450000 --seconds 12 -- --memory 1GiB --prefault` on 8 cores, whose peak with encryption was about 650,000 operations a second. Other cores of the machine were busy.

## The timeline at `b12b521`

| ms after the event | killed home | silent home | the same, after an earlier death | one step of a move |
|---|---|---|---|---|
| The keepers know. | 47 to 89 | 529 to 603 | 412 to 423 | |
| The fence, the seal and the commits take | 20 | 20 | 20 | 25 |
| The log's transfer takes | 67 to 112 | 70 to 110 | 74 to 104 | 56 to 123 |
| The last view is active. | 180 to 244 | 699, 751 | 574 | 77 to 162 |
| The longest wait | 913, 944, 1,096 | 2,146, 2,273 | 1,865 | 401, 507 |

A killed process closes its sockets only after it has freed its memory, which is probably the first row. The lease of 112 ms hides nearly all of the keeper's work. **So two thirds or more of each wait come after the shard serves again.**

A profile in steps of 200 ms shows the cores 55% busy before the fault. After the pause they are saturated for about 0.7 s, or longer after a silence, and the longest wait is as long as that whole stretch, for gets too. So the oldest requests end last.
After a silence, 30% of all CPU time goes to clearing pages for the clients' backlogs. Keepers take 15 to 23%, against 8% before.

| suspect | test | killed, silent |
|---|---|---|
| The rebuild | `--rebuild-mib-per-s 10` | 1,066, 1,847 ms |
| A full log | `--log-size 64MiB` | 1,236, 2,478 ms |
| Both | | 815, 1,563 ms |

Neither is the main cause. An earlier death adds nothing on the keepers' side.

## What changed in the keeper

**A keeper's death.** A pulse lasted 1 s from when another keeper had read it, and its end was noticed only at the next reading, 240 ms apart. It now lasts from its sending, and its last interval is read every 25 ms. A live keeper may stall for as long as before. The story is `ADeadKeeperIsReplacedInASecond`.

**A receipt for each round.** With [receipts](receipts.md), all the rounds of one message ended together. The six lanes of a transfer then all read and then all wrote, so 75 MB at 100 Mbit/s took 14.8 s. With a receipt behind each round it takes 7.7 s again.

**[A failover goes on](bugs/pause-restarts-a-long-failover.md)** where its last try stopped.

One later run at the same rate had these changes, and also cheaper encryption and a changed client, so it was further below its peak and shows no change's own gain. A keeper's death cost 164 ms, against 562 before. A killed home cost 413 ms and a silent one 1,712, so **both still miss their targets.**

## What was not built

| idea | why not |
|---|---|
| A shorter silence | It could gain 200 ms of 2,200, and on a starved machine it fails healthy servers over. |
| Copy a move's log before its fence | A move waits with eager folding, so nearly all that it finds is open chunks. |
| Copy only the used part of a chunk | It would save about a third of the bytes. But a new copy may lie where an old one did, whose frames beyond the source's would then pass for logged. |
| Serve first, and give the new standby its log afterwards | On real links the transfer is most of a pause, so this is the next step. But until it ends, a home that was only paused could not be revived if the heir crashed. |

## The same runs, later

The command was the one above, with `--events home,return,silence,return,keeper,drain`, on 8 cores beside busy ones. The peak was not measured again.

| event | the shards serve again after, ms | longest wait | target |
|---|---|---|---|
| A killed home | 197, 187, 191 | 490, 434, 463 | 250 is missed. |
| A silent home, after an earlier death and rebuild | 619 | 1,279 | 1,000 is missed. |
| A server returns | | 96, 171, 116 | 250 is met. |
| A keeper's death | | 28 | 250 is met. |
| A drain | | 211 | 250 is met. |

More than half of each missed wait is still the clients' backlog.

**Wrong guess:** that the first 47 to 89 ms were the dying process. The prober saw that an idle connection had ended only at its next tick, 80 ms apart. It now dials at once. In the simulator the fence then comes within 25 ms, where 8 of 10 runs took longer. In two more real runs, on a quieter machine, keepers knew after 22 and 25 ms, against 52 and 64. The shards served after 148 ms, and the longest waits were 309 and 400 ms. A silent home then cost 1,379 ms.

That exposed a second fault. A rebuild began with the slices of 256 KiB that folds had reached before the crash, and `ARebuildTakesWhatTheLinksSpare` now saw gets wait for 28 ms behind them. Slices start small again whenever a member changes.

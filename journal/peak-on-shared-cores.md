# What limits the peak, the servers and a failover's backlog

**Problem.** The peak should be twice that of `2aa71e1`. **That is missed.** All runs here are on eight cores of a machine whose other cores were busy, without link-time optimisation, and no answer was wrong.

These are single runs of `tessera measure peak`, of 6 s and with 500,000 keys. The cells give the p99 of gets and writes in ms.

| clients | `2aa71e1` | `86ea4be8` |
|---|---|---|
| 150 | 2.6, 3.9 | 319, 411 on the new cluster, and then 2.7, 4.3 |
| 180 | 6.6, 10.0 | 2.9, 4.8 |
| 210 | | 41, 60 |

In that bad run keepers cut 1,364 connections, probably in the pauses by which logs grow. A tick costs about 1,100 µs, so 300 clients would take five sixths of the cores. The peak needs a cheaper tick.

## Why the p99 rises while half of the cores are idle

In a trace of the scheduler at 170 clients, 4.3 cores were idle, and 1.6 of them while a thread waited for another core. A server that a keeper had woken could wait behind that keeper for over a millisecond, and every tick needs every server.

The variants below were switched on and off inside one run. The last column is the servers' µs for a tick of the main job, in three runs, and follows the folds that a variant happened to meet.

| variant | p99 of gets in single seconds, at 180 clients | servers' µs |
|---|---|---|
| No change, twice | 3.9 to 26 ms | 413, 477, 395; 417, 451, 389 |
| A second thread always waits in epoll | 4.0 to 9.2, but no clear gain at 170 or 230 | 455, 522, 425 |
| All threads wait, and take one event each | 5.9 to 22 | |
| Keepers ask for slices of 100 µs | No clear gain at 170 or 230 | |
| Servers keep a slice of 3 ms | No gain at 230 | 448, 454, 423 |
| Prefetching 4 verbs ahead in place of 16; 40 | | 407, 448, 413; 425, 461, 408 |
| Prefetching the connection; the buffer for replies | | 429, 438, 374; 399, 484, 403 |
| Calling for help after 5 ms | | 442, 455, 398 |
| Spinning for 20 µs | | 594, 620, 553 |

None was kept, and only the second was committed.

**The servers' roofline.** By [the earlier costs](roofline-of-a-tick.md), nine messages need 27 system calls at 0.2 µs, nine sleeps and wakings at about 17, nine passes through TCP at about 18, 35 µs of copies and 65 of cache misses. That is 420 µs, which is what they take. Only fewer messages can give much.

**Other loads.** Single runs of 4 s with 16 clients did 0.98 times Valkey's work for Poisson arrivals, 1.49 for uniform keys and 1.66 for 50% writes. The targets are 1, 1.8 and 1.5, at 64 clients.

## The backlog of a failover

At 480,000 encrypted operations a second, shards served again 150 ms after their home was killed. The cores were then saturated for 450 ms, in which keepers took a fifth of them. These are the longest waits in ms, against targets of 250 and 1,000.

| variant | killed home | silent home |
|---|---|---|
| A rebuild limited to 10 MiB a second, beside 510 and 464 without | 440, 442 | |
| **As it is**, with logs of 64 MiB as below | 408, 609 | 1,805, 1,536 |
| New requests wait while over 32 older ones run, for at most as long as the pause | 435, 454 | 1,282, 1,106 |
| That, and the backlog goes in slices of 75 ms by age | 412, 437 | 1,330, 1,636 |

The third row is the most promising, and was committed and reverted. It has no test, and it also holds the requests of shards that were never paused.

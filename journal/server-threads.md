# A memory server with threads

**Problem.** One home must send about 50 Gbit/s at the peak, and one thread sends about 9. Adding homes instead multiplies the messages of every
tick. With 256 busy connections on one thread, a keeper's probe also waited 19 to 25 ms at the median, and that grows with the clients until a
healthy server is declared dead. But the main job keeps a home well under one core, and must not pay for threads.

## Which thread runs which connection

| option | verdict |
|---|---|
| A loop for each thread, with connections dealt out at accept | A light load would wake every thread in turn, each with cold caches. Not built. |
| The same, moving connections between loops as the load changes | It needs a balancer, and a small request still waits behind a bulk one on its own loop. Not built. |
| One shared epoll, on which every thread waits | Built. The best p99, but the servers cost 12 to 14% more than with the next row, and 20 to 26% more than the old server. |
| One shared epoll. A thread calls for help after 200 µs without sleep | Built. 7 to 11% more than the old server, because keepers' bursts and preemption call for help all the time. |
| **The same, after 1 ms** | Chosen. Level with the old server. |
| The same, and only if three or four connections are waiting | Built. No gain beyond the noise, so the rule is left out. |
| The same, with a patience of 300 µs once help has come | Built. No gain at either load. |

The figures are the servers' microseconds of CPU time for a tick of the main job, in three runs. The variants of a row ran side by side on a
32-core virtual machine, so compare only within a row. They are in commit `e7bd36e`, apart from the one that counts waiting connections.

| old server | new, limited to one thread | all threads wait | 200 µs | 1 ms | 1 ms and three waiting |
|---|---|---|---|---|---|
| 593, 622, 630 | 571, 596, 613 | 713, 769, 791 | 635, 683, 697 | | |
| | 590, 576, 597 | | | 623, 621, 626 | |
| 582, 575, 608 | | | | 593, 567, 611 | 585, 569, 606 |

So the new code on one thread is about 3% cheaper than the old, and the calls for help that remain use that up. With 900 clients and 4.4 million gets
a second, p99 was 3.3, 3.0 and 13.0 ms with 1 ms, and 2.5, 3.1 and 3.2 ms with 200 µs, which cost more CPU time in two runs of three. The 13 ms came in the
run in which the host took most time from the virtual machine, but three runs cannot rule the patience out.

Probes get a thread and an epoll of their own. A connection moves there after three empty READs in a row, so no field was added to the wire. Under the
load above, a probe now takes 0.05 ms at the median.

## The cut

The first plan was to park the cutter's connection and send a message to the victim's thread. A connection that belongs to no thread allows something
simpler: it holds a mutex while it applies a turn's verbs, and a cutter sets a flag and takes that mutex once. A cutter lets go of its own first, so two that
cut each other cannot deadlock, and a second cutter waits on the same mutex as the first. The mutex is never held across a send or a receive.

## Words

Every access is a 16-byte atomic. With `-mavx`, clang 19 turns a loop of those into plain `vmovaps`, and Intel and AMD promise atomicity on exactly the
processors that have AVX. Wider loads are atomic in practice, but nobody promises it. A write of part of a word is a compare-and-swap, because a neighbour may be
writing the rest. Long READs are no longer sent from the region: the kernel would copy them after the epoch behind them had been read.

Three tests were checked by taking their rule out. Without the fence behind a WRITE, with loads of 8 bytes, or without the cutter's wait, the matching test in
`tests/memserver/threads_test.cpp` fails within 10 ms. In the simulator the mutant `words_tear` is caught at seed 6. A mutant that let a cut connection finish its
message was not caught within 100 s, and was removed, so only the tests on real threads guard the barrier.

## What went wrong

- **The first storm of 1,800 connections took 123 to 230 ms, and later ones 30 to 40.** In a process with threads, each doubling of the table of descriptors waits
  for an RCU grace period. The table now grows before the threads start.
- **A connection was put back on the queue after its thread had let go of it.** Another thread could have closed the descriptor by then. That would only have given some
  other connection an idle turn, but the thread sanitizer reported it, and everything on a descriptor now happens while its slot is claimed.

## Bare loads on one server

`benchmarks/server_load.cpp` puts bare loads on one server. These figures are from three runs over loopback on a 32-core AMD EPYC virtual
machine, with the default of 16 threads:

| load | the server does | a keeper's probe takes, at p99 | a small READ takes, at p99 |
|---|---|---|---|
| `plain ticks 8`: 256 connections that always have 200 READs of 1,256 bytes waiting | 132 to 149 Gbit/s, on 16 cores | 0.3 ms | 3.8 to 5.0 ms |
| `plain bulk 4`: four connections that read 4 MiB at a time | 38 to 40 Gbit/s, on 3.5 cores | 1.0 to 1.5 ms | 0.7 to 1.0 ms |
| `plain storm 1800`: 1,800 clients connect at once | all are served within 28 to 42 ms | 1.3 to 2.9 ms | 3.6 to 5.9 ms |

They were taken when a thread called for help after 200 µs, and not 1 ms.

# Accepted requests under heavy overload

[One rule of admission](one-admission.md) has since replaced the gap and the window.

**Problem.** With 1,800 clients on the cluster's own eight cores, 300,000 accepted requests failed in each of two storms of 10 to 12 s. And [the last change to the throttle](one-budget.md) had passed two stories only by giving them four times their latency.

A trace of each client's oldest request showed it taking about one step a second, with 400 to 3,000 requests in flight. The kernel gives each process the same share, which is under 3 ms a second. A client that woke a second late had accepted
2,200 requests, which are 10 to 20 ms of work. The others were down to 256 in flight, but were always ready to run, and so kept their share. **A window alone cannot help: somebody has to rest.**

## What changed

1. **A client that is behind counts its waits for a processor as a queue.** The event loop knows when a wait has outlasted its limit, which an owner that merely polls seldom never causes. The gap may then reach 2 s. An earlier trial of this had failed with gaps of
   0.5 and 1 s, in which 1,800 batches of 256 still fill most of the machine. A client that keeps up is not held, or a game in a throttled container would be.
2. **The window counts the gap.** It had timed a get from its start, so held batches grew with the gap and no limit came. A failover's backlog is exempt, by the same 10 s as for the log, which now stand once.
3. **A resting client sleeps.** Two timers had woken it 80 times a second.
4. [Homes no longer move](homes-by-load.md) in a storm.

These are single runs of 12 s on eight cores of a busy machine, with ten servers at 8+1. All clients start at once and drop what is refused. The peak of those cores is about 700,000 a second. No answer was wrong.

| load | build | thousands done a second, late in the run | failed or unknown |
|---|---|---|---|
| 700 clients, encrypted | before | 875 to 1,190 | 10,021 |
| | 1 and 2, with every late timer counted | 320 to 910 | 107 |
| | **all four** | 800 to 900 | 0 |
| 350 clients, encrypted, and the cluster on one core, whose peak is 340 | before, from the earlier page | 620 | 88,000 |
| | **all four** | 480 to 580 | 0 |
| 1,800 clients | before | 650 to 800 | 307,505 |
| | **all four**, with servers of 1 GiB | 550 to 640 | 7,748 |
| `overload-collapse`, whose servers have 2 GiB | **all four** | 66, 85, 73 and 75% of the calm rate | 0 after the warm-up |

So it does less work than before, since batches are smaller, and fails far less. **Some still fail with 1,800 clients.** By their ages they are of the first batches. Once logs could grow, which pauses the shards during a storm, one run had 217,690 of 9.7 million fail.
Twice the rest, up to 4 s, left 105,000 and did less work, and was not kept. A client could learn of its starvation before its first batch from the kernel's count of its time on the run queue, which was not built.

`benchmarks/overload.py`, encrypted, with the cluster on one core and 350 clients, did 440,000 to 940,000 a second and none failed. The 35 clients that remained had a p99 of 7 ms in the first second after the others had gone.

## The threshold

At 8 ms in place of 30, both stories pass as first written, but `ClosesAGapThatCausesItsOwnQueue` fails. Both tests are right, for different messages: a gap sheds messages and no bytes. So the threshold follows the bytes in a message,
and reaches 30 ms at 16 KiB. Merging makes messages larger, so that also ends a gap that feeds itself.

Two more rules came from runs on separate machines, and have been tried only in the simulator and in unit tests.

- Clients with ticks of 970 requests fell behind without bound, at 14 messages for 1,000 requests, on links that were 80% used. A batch of 2,000 is now never held.
- With 40 homes, spells of 100 to 250 ms came at half of the links' rate. Any one late home held all of a client's requests. Now it takes the homes of over an eighth of the shards. In a cluster of more than eight homes, one that is overloaded is therefore given no rest.

## The tail on limited links

`benchmarks/tail.py` has ten links of 100 Mbit/s, with a round trip of 2 ms. They are full at about 16 clients.

| 12 clients, where two have a median of 7.3 ms | median, ms |
|---|---|
| The throttle from 30 ms; from 8 ms; never | 27.5; 15.9; 13.2 |
| Folding put off | 7.4 |

The throttle was the wrong suspect here. Each second with a fold has a median of 40 to 60 ms, and the others 7 to 15. Once folds took only what the links have to spare, one run had medians of 6.8 ms with two clients and 8.3 with twelve.

## First batches

A client that is given its 257th request now asks the kernel how long its thread has waited for a processor (`library/starvation.h`). After half a second, and twenty times as long as it has run, that counts as a stall of its own, so the window applies before the first batch.
`first-batches-of-a-storm` starts 1,800 clients at once on eight cores, for 12 s. No answer was wrong.

| build | accepted and failed | millions done | longest wait, s |
|---|---|---|---|
| Before | 87,205; 156,040 | 7.2; 6.3 | 13.7; 13.0 |
| **After** | 0; 46; 2; 1,336; 2,340 | 7.1; 7.0; 6.8; 4.6; 4.7 | 9.5; 10.9; 12.2; 13.3; 13.5 |

So it is narrowed and not closed. The last two runs came later, had no control, and were not traced. A client with `io_thread` does not ask.

## The targets, with that change on `c52eb123`

| case | figure | verdict |
|---|---|---|
| `tail.py`: the median with 2 clients, and with 12 of the 17 that fill the links | 7.1 ms; 9.8 and 8.7 | Met. |
| Messages in a tick of 970, on 40 servers with 8 clients, and 1, 2, 4 and 10 homes in each group | 58, 58, 70 and 119 | Met with up to two homes. It was not run with 1,800 writers. |
| The same with placed keys | 22 | Missed by two. Separate machines took 15. |
| Ten servers, their keepers and etcd on one core, whose peak is about 340,000 a second; 450 encrypted clients start at once, and offer 2.2 million | One run did 360,000 to 530,000 a second from its third second, with 24 failures and 8 false failovers. Another did next to nothing, and 2.8 million failed. | **Missed.** |

In a third run of that last case, the clients that remained were normal 2 s after the others had gone. `7f8429b0` did no better that day: 450 clients could not open, and 350 had 343 failures and 8 false failovers.

Two scripts failed once each on eight cores of a machine that was otherwise busy, and so did `7f8429b0` just afterwards.

| script | now | `7f8429b0` |
|---|---|---|
| `many-writers`, whose goal is a p99 of 1 s | 2.8 s | 4.3 s |
| `overload-collapse`, whose goal is 50% in both storms | 43 and 63%, and none failed | 0 and 0%, and 665,377 failed |

# One budget for what a client takes on

[One rule of admission](one-admission.md) has since replaced the gap and the window.

**Problem.** On separate machines the median rose from 8 ms to as much as 450, at under 60% of the top rate, while messages a tick fell. After a failover on busy links the p99 stayed at 300 ms for half a minute.
And at five times the peak, accepted requests reached their deadlines. Three places decided "busy", and the throttle had 17 constants.

`RequestBudget` is now the one place. It still has three reasons: the configured limits, the window, and a shard's log. The last stays because a slow fold shows in no reply's lateness, and must refuse no get.

All figures are from eight cores of a busy machine, and are noisy. Each is one run. Old and new clients took turns on one cluster, and no answer was wrong.

## The gap fed on itself

A gap sheds messages, and hardly any bytes. Where bytes are the limit it makes each batch larger, so the queue grows with the gap. The old rule lengthened the gap while the worst wait at any home was over `3 + 0.3 √gap` ms, so
one burst of folding could lock it near its maximum. The new rule has no memory to lock. A queue **stands** if one home was that late for three batches in a row, and the gap is a multiple of it. The estimate falls by at most half for each batch.

Ten servers, all homes, had links of 250 Mbit/s. Without merging, the busiest link is full at about 42 clients of the main job. Merged batches share hot keys, and reach 325,000 a second. At 4 clients the median is 1.3 to 2.6 ms. These are medians in ms.

| rule | 29 clients | 36 | 47 to 50 |
|---|---|---|---|
| The steered gap | 5.7, 79, 45 | 81, 11, 47, 90 | 119, 166 |
| 8 times the standing queue beyond 3 ms | | 29 | 168 |
| 4 times | | 14 | 147 |
| 8 times, and five batches in a row | | 14 | |
| No gap, and steps that wait 5 ms | | 15, 9.7 | 65, 54 |
| No gap, and steps that wait 4 times the queue | | 14 | 104 |
| **Those steps, and 8 times the queue beyond 30 ms** | 3.5, 18, 13 | 3.0, 27 | 97 |

Doing nothing is quickest on links. But batches then fall apart, and took 0.24 messages an operation against 0.06, and about twice the CPU time. The gap is kept for long queues, because keepers wait in them too.

**The target of twice the light median at 70% was met in one run of three.** The slow seconds alternate with seconds of 2 ms, also with no throttle. The likely cause is that keepers, whose links were not limited, fold in bursts. That was not traced.

## The window came too late

It took a slow get that began after another had ended. By arithmetic, at five times the capacity that is 3 s, in which 12 s of work is accepted. Now the first sign freezes what is in flight, and the second narrows it.

| cluster, load, encrypted, 8 s | build | thousands a second | p99 of gets in the last seconds | failed |
|---|---|---|---|---|
| One core, which carries 340,000; 250 clients offer 1.2 million | old | 293 | 4.9 to 7 s | 7,842, and four false failovers |
| | **new** | 528 | 1.0 s | 0 |
| | a gap beyond 3 ms | 464 | 1.0 s, after 4.6 | 0 |
| | no gap | 454 | 0.7 s, after 3.9 | 0 |

Longer runs showed more. With that many gets served, the keepers fell behind, and each client had still accepted a whole burst of writes for each shard. **A client that keeps a gap now takes only the writes that a log has lately taken from it,**
except in the 10 s after a change of view, since a failover's backlog is promised a wait. These runs had 300 clients for 12 s, each on a fresh cluster on one core, and lacked that exception.

| build | thousands a second | thousands failed |
|---|---|---|
| Old, which also has slower encryption and another engine | 457 | 71 |
| The new gap and window | 528, 514, 659 | 178 with four false failovers, 34, 89 |
| **And no burst** | 919, 706, 968 | 1.4, 1.3, 0.5 |

**The target that none fails is still missed.** Some of the first writes wait for the log until their deadline. And the final build did worse in one run of 350 clients, which is five times the peak: 620,000 a second,
88,000 failed, and four false failovers in the first seconds. Ten servers, the keepers and etcd shared that core. The likely cause is that a fleet which starts at once runs three batches before any client slows, and a failover then lifts the rule on bursts.
The old throttle had a rule for a first reply that was 200 ms late, whose removal was not measured by itself.

`benchmarks/overload.py` with the same core and clients, unencrypted, did 1.2 to 1.5 million a second with no failover, and 16,000 requests failed. The clients that remained were normal 3 s after the others had gone, against a target of 2.

## Clients that have no processor

With 1,800 clients on the cluster's own eight cores, a trace showed each step of a client waiting 0.5 to 2 s for its turn. Those that start late accept a first batch of 2,000, which takes them 4 to 8 s. A keeper's thread gets
no more than a client does, so the first failure of nearly every storm was a full log. None of these helped. The storms lasted 12 to 14 s and are counted from their start.

| variant | thousands a second; calm is 775 | thousands failed |
|---|---|---|
| Old | 472 | 121 |
| **New** | 555, 465, 721; with the engine of rows 505, 521 | 75, 49, 63; 768, 126 |
| A client that is behind counts its own lateness as a queue | 477, 462 | 112, 74 |
| That, with gaps of up to 1 s | 476, 486 | 33, 64 |
| A full window takes nothing until it is half empty | 568 | 161 |

The wrong guess was that clients which rest would shorten the run queue. Their messages for each operation did not fall. A limit on every first batch would help, but would refuse the bulk loads that the manual allows.

`overload-collapse` passed one run of two, with 46 and 69% in the first storm and over 90% in the second, so it stays open. On eight cores, `many-writers` had a p99 of 1.2, 2.9 and 1.2 s, against 0.6 and 1.4 s before and a goal of 1.

`slow-link-waits` is no matter of overload: [each turn at one key takes three round trips](bugs/slow-link-waits.md).

**Tests.** `TickingClient.*`, `RequestWindow.*` and `AnOverloadedHomeIsGivenARest`. That story took 20 ms of lateness for overload. It now demands that this holds nothing, and that 80 ms does.

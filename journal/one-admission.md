# One rule of admission

**Problem.** Three rules decided what a client took on: [a gap between batches and a window](one-budget.md), and [a share of each late server](one-slow-server.md). At twice the peak the p99 was about 2 s. The window went by the newest
answered get, so requests behind one slow connection piled up unseen. It ignored writes, it came only after 500 ms, and a slowed client took a dearer path than a free one. Two prototypes had each held "no more than was lately
finished", one on starved cores and one on slow links. Both counted all shards together, and one refused 0.5% of a calm load.

## The rule

Each shard has an `Allowance` for its gets and one for its writes. It measures in **laps**: a lap ends when as many requests have ended as were held at its start. A client is behind in a lap if it holds over three times what it
finishes in the wanted time, plus a spare. Two such laps in a row set the limit to what it finishes in that time, plus the spare. Quick laps double the limit.

| figure | why |
|---|---|
| 60 ms for gets, and 90 for writes | A write takes more rounds through the same queues. With equal times writes were 12% of what was done, and not 14 or 15. |
| Plus four or six fair round trips | A far server or a slow poller is no overload. A client that has waited for a processor gets no such excuse. |
| A spare of 256 for ten servers, shared by what is asked | Smaller batches cost nearly as many messages. Shared by what is accepted, it left writes 8 to 11%. |
| Two laps | A pause makes one. One is enough behind a queue that stands, which no pause has. |
| Only while replies are late | Lost keys and rivals make long waits too, and no limit shortens those. |

A decaying count of what has ended, as in both prototypes, was not built. A starved client finishes a whole batch at once, just before it accepts the next, so that count would never shrink.

## What was deleted, and what was not

`Throttle`, `RequestWindow` and `ServerShare` are gone, with the engine's held batches and timed parties. Steps that wait for late replies took the gap's place: they gather what comes meanwhile, and cost nothing when replies are prompt.
`Backlogs` lost its refusals, and is now `LateServers`. It keeps the spacing of messages and the decoding around one slow server, which only stories have shown to be needed. The log's own limit stays, since a slow fold shows in no reply.

All figures are single runs, and no answer was wrong. Callers drop what is refused. Cells give thousands done a second, and the p99 of gets in ms.

**Eight quiet cores**, before the batch path. The peak was about 1,000. These are of the first trial, with 100 and 150 ms, and steps of at most 100.

| variant | 130 clients offer 2,530 | a storm of 1,800 clients, with the accepted requests that failed |
|---|---|---|
| The old rules | 1,542, 1,711; 1,192, 2,080; 1,414, 1,929 | 338, 981 failed; 475, 289; 501, 0 |
| The allowance | 1,224, 830; 1,208, 981; 1,366, 789 | 744, 77,947 failed; 666, 2,336 |
| **With 60 and 90 ms** | 1,345, 428; 1,260, 491 | |
| **With longer steps** | 1,372, 705; 1,392, 621 | 918, 12 failed |
| With steps of 5 ms | 1,182, 1,049; 1,346, 772 | |
| With a rest after each wait for a processor, as the gap gave | 1,118, 1,325 | 431, 35,204 failed; 574, 17,201; 474, 7,478 |
| With no burst of writes while gets are late, as before | 1,215, 923 | 654, 10,014 failed |
| With a spare of 64 | 1,075, 721; 1,127, 847 | 530, 228 failed |
| With a spare of 1,024 | 1,336, 1,611; 1,354, 1,065 | 542, 142,990 failed |
| Once refusing, drain to a quarter | 1,238, 772 | 829, 78 failed |

Draining was not kept, since its gain was within the noise. It did save a fifth of the messages of callers that repeat what is refused, and deserves another trial.

**Four cores of a very busy machine**, with the rule nearly as it is.

| load | the old rules | the allowance |
|---|---|---|
| Ten links of 100 Mbit/s, and 32 clients offer 155 | 98, 1,242 | 92, 331 |
| The same, and 60 clients offer 450 from their first tick | 83, 4,496 | 99, 1,510 |
| Links of 5,000 packets a second, 40 shards, and 60 clients offer 60 | 59, 149 | 58, 136 |
| The same, and 100 clients offer 200 | 194, 281, with 124 messages for 1,000 | 192, 294, with 96 |
| The cores bind, and 65 clients offer 1,263 | | 1,056, 357 |
| The same, and 90 clients offer 1,749 | | 767, 688 |
| 900 clients offer 2,000 | 331, 3,825 | 594, 4,765 |

On links of 1,560 packets a second, 100 clients made keepers take servers for dead, under both rules.

**The final rule**, beside the old ones, in three alternating runs on new clusters. The host had other tenants, and grew quieter from run to run. Most runs met a growth of the logs, and the peak was not measured.

| load | the old rules | the allowance |
|---|---|---|
| 24 cores, and 230 clients offer 4,471 | 2,674, 1,611; 2,613, 1,460; 3,681, 1,342 | 3,288, 805; 3,981, 470; 4,232, 730 |
| The same, and 500 clients offer 9,720 | 1,904, 3,557; 2,609, 2,684; 3,457, 2,181 | 2,812, 1,460; 3,386, 1,275; 4,056, 990 |
| A storm of 1,800 clients on eight cores | 284, 2,572 failed; 411, 259; 450, 85 | 566, **26,954 failed**; 647, **6,581**; 782, **6,877** |

**The target is missed in its p99.** At twice the peak or a little more, no accepted request fails and the median is under 150 ms. But the p99 is 0.33 s on links and 1 to 1.5 s on 24 starved cores, against 0.3. Writes are then 10% of what
is done, and not 15. The likely cause of the tail is the wait for a processor, which was not traced.

**Storms do more than before, and fail more.** That is a regression. A first batch is accepted whole, and 1,800 of them are seconds of work. The next trial should be a spare that shrinks when laps take seconds: with 64, one storm had 228 failures.

## Wrong guesses

- *A shard that ends nothing is paused.* On full links a connection stood still for up to 5 s, and its shard went on accepting. Silence now counts where a queue stands, or after ten wanted times if other shards are overloaded.
- *Then any slow lap may count once another shard is overloaded.* That refused the gets of shards whose standby was the slow server, which they hardly load.
- *A long wait is load.* An independent test found that gets of lost keys filled the allowance and shut out sound ones. A get that decodes, or tries again with its home in order, is no longer counted. Neither are a shard's writes
  while more than `m` of its servers are down. So degraded gets count for less, and overload beside a dead server has not been tried.
- *A client with few requests needs no judging.* The same test found that a limit from one stall then never widened.
- *Signs of lateness may lapse in half a second.* A starved client's turns are further apart.

## Where it meets other features

| it meets | the one place, and the test |
|---|---|
| A failover | `Allowance::look` and `excuse`: `AFailoverGetsNoRequestRefused`, `AServerThatStallsGetsNoRequestRefused` and `APausedShardLeavesRoomForTheOthers` |
| Its client's pause | `note_stall`: `AStalledClientIsNotFlooded` and `hitch-refuses-a-phase-of-saves` |
| A split | A get ends under `Party::first_shard`, and a write under the `Admission` that counted it. No test aims at that. |
| A rehash | Inserts that wait for the index are set aside, as before. |
| A loss | `Get::set_aside` and `may_lack_keys`: `lost-keys-get-healthy-gets-refused` |
| Overload | `RequestBudget::refusal`, which every request passes: the stories of `backlog_stories.cpp` |
| A slow poller, or a far server | `fair_round_trip`: the two stories `…IsNotTakenForOverloaded`. The I/O thread and the bindings repeat what is refused, as before. |
| Ten times the size | A batch looks at two allowances for each shard. |
| Unknown outcomes, ids, order, intents, expiry, the archive, keepers, etcd, old programs and encryption | It only refuses, before a request has any effect, and it stores nothing. |

`AnOverloadedHomeIsGivenARest`, `ATickThatComesInAGapKeepsItsDeadline`, `AFullBatchIsNotHeld` and `ASlowedClientTakesNoBurstOfWrites` tested the gap. Their promises are now those of `ALateHomeGetsFewerAndLargerMessages`,
`AGetBehindALongStepKeepsItsDeadline`, `AFirstBatchIsAcceptedWhole` and `EveryServerIsOfferedTwiceWhatItCanTake`. `LostPacketsAreNotTakenForOverload` now passes 400 seeds of 400. `EveryServerIsOfferedTwiceWhatItCanTake` bounds only the median. Its 90th percentile was 0.7 s before the batch path and 1.4 to 2.3 s with it, which was not traced.

# Gets in batches, and steps in phase

## One array for a turn's gets

**Problem.** The client library took 270 us of a tick's 850, with no function over 3%. The top entries were allocations, and the
instructions that stalled in them were prefetches. A client sleeps for 50 ms and wakes with nothing cached, and each get touched
about 2.3 KB: a request, a job, its buckets, and a copy of its record.

Figures are client CPU for an operation of the main job. Pairs of builds ran at the same time on the same ten cores, which
agrees to about 2% on a machine whose load changes single runs by 15%.

| option | result |
|---|---|
| **A get is 64 bytes of an array. Buckets and records are checked where they arrive, and values stay there.** | 2.05 to 1.63 us, in single runs. Chosen: 310909f. |
| No remembered slots, or 4,096 in place of 32,768 | No change. A hint saves the server what it costs the client. |
| Prefetch hints in one loop; queue verbs field by field; send frames from where they lie | 1%. Kept: 12dca90. |
| 6% fewer instructions, by callgrind | Within the noise. Kept, since the code is no longer: bead00c. |
| Link-time optimisation; that with a profile | 1 to 4%; 4 to 5%. The first was [adopted later](main-job-cpu.md), at 8% more time to build. A stored profile goes stale. |
| `-O2`, `-Os` | Within the noise. |
| The pool prefetches one line of the next block and not 24 | 7% worse. |
| A batch of puts like the batch of gets | Not built. Writes take about 60 us a tick in all, and it would state claim, log and publish twice. |

A batch answers only plain cases. It hands anything else to the one complete procedure, `store/get.cpp`, with the slot that it saw.

**What it costs.** A value pins the 255 KiB buffer that it arrived in until the next poll. A get's timeout counts from the poll that
sends it, which saves reading the clock 200 times a tick.

**Wrong guesses.** That a prefetch never stalls: under nested paging each new page costs about 100 ns, and only prefetches that
are close together overlap. That removing one stall is a gain: most of it came back at the next cold line.

## Requests start on every other step

**Problem.** With 64 requests in flight an operation took 0.22 messages, where whole waves would take 0.15. Only a request's second
round goes to every server. But answers are replaced as they come, so every step had some requests in that round.

| option | 64 in flight: messages an operation; operations per CPU-second | 512 in flight |
|---|---|---|
| Start at once | 0.224; 162,000 and 169,000 | 0.037; 498,000 and 448,000 |
| **Hold new requests for one step if the last step started some** | 0.161; 197,000 and 215,000 | 0.025; 533,000 and 519,000 |

Throughput rose too, so the wait costs less than the messages did. A game's tick is one wave, and never waits.

## Fewer messages in a stream

**Problem.** With 64 and 512 requests in flight Tessera did 1.2 and 1.6 times Valkey's work, against a target of 2. At 64, nearly three quarters of the
cost is messages. A data server is asked for only 8% of the operations, and gets a message at every other step all the same.

A model suggested half the messages: a server should be asked at a rate that follows the square root of its share. The trial, d1cb19b, gets that
by sending to a server once the steps that its verbs have waited add up to a share of the requests in flight. A trace also showed steps that left
just before the caller had replaced the last results. These are two alternating runs on 12 cores of a busy machine, in thousands of operations
for each CPU-second. Valkey did 169 and 367 there.

| option | 64 in flight: messages an operation | work | p99 of gets, µs | 512: messages | work |
|---|---|---|---|---|---|
| Before | 0.159 | 199, 192 | 475, 614 | 0.024 | 536, 569 |
| **A step waits one turn for the replacements** | 0.146 | 204, 212 | 410, 401 | 0.021 | 539, 572 |
| That, but requests start on any step | 0.227 | 158, 171 | 422, 438 | 0.032 | 483, 517 |
| That, and a server waits for an eighth of the window | 0.135 | 195, 200 | 520, 504 | 0.016 | 551, 550 |
| The same, with requests in phase | 0.132 | 203, 201 | 532, 504 | 0.015 | 563, 629 |
| A quarter of the window | 0.116 | 211, 215 | 639, 582 | 0.015 | 565, 605 |
| Half; all of it (one run each) | 0.108; 0.098 | 184; 184 | 1,040; 1,229 | | |

**Choice.** Only the wait for replacements was kept: it also raised throughput at 64, from 1.06 to 1.14 million a second. Holding servers back gains
up to 6% more at 512, and at 64 costs a sixth of the throughput and half again on the p99. It is nowhere near 2 times.

**Wrong guess.** That cost follows messages. With 38% fewer, it rose: the client then sleeps for each of them, and each finds its server asleep.

## Requests that come one by one

With Poisson arrivals a client has about two requests in flight, and nothing to share. A get whose key has changed since the
client last saw it needs the slot and then the record, and a write four rounds, where Valkey needs one message and about three.

| option, at 77,500 a second from 16 clients | messages an operation | operations per CPU-second | median get |
|---|---|---|---|
| **Steps wait for each other only above 8 in flight** | 1.86 | 14,300 and 14,100 | 344 and 328 us |
| From 2 in flight | 1.41 | 14,500 and 14,600 | 471 and 459 us |
| The same, and records always in the second round | 1.40 | 14,600 and 15,400 | 557 and 598 us |
| Valkey | 0.97 | 15,900 | 108 us |

Neither change reaches Valkey, and both slow every request. Each is one comparison in `store/cluster.h`. The servers' CPU was the same in
all three, which suggests that the one home was saturated.

## A key that the client has never seen

In a batch it takes two round trips, as a known key does. Alone it can take one: see [one get at a time](lone-gets.md). An absent key takes one.

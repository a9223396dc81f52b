# More load than the cluster can carry

**Problem.** Past its peak, `7f6d071` fell to about 5% of it and declared healthy servers dead. Many writers did the same at a ninth of the
peak. There were two causes. Clients fought for the log, and left what they lost for the keeper to fold. And nothing made a client send less when
the servers were behind.

## The log, with many writers

A client takes a chunk of the log by CAS on each of its units. One that lost the race for a later unit kept the earlier ones, which then
had to be folded although they were empty. The story `LargeWritesTakeTurns` measures the harm: its longest large write must end within 3 s.
Each row is ten seeds, and the story was not changed.

| what happens to the units of a take that failed | mean | worst |
|---|---|---|
| They wait for a fold, as before | 2.8 s | 3.58 s |
| The taker does its CAS only on a word that it read as empty | | 4.5 s |
| The keeper frees empty chunks without folding them | | 3.97 s |
| Small writers stand back more strictly for a large one | | 4.0 s |
| The taker gives them back, and the keeper closes chunks by CAS so that this is safe | 2.45 s | 3.2 s |
| **The same, and a large write reserves its run at its first miss** (`f97e965`) | | none of 30 seeds over 3 s |

That commit also lets the keeper's pace go as slow as a chunk a minute, since the old cap could not bind 1,800 clients.

Its margin was thinner than 30 seeds showed. A trace of the longest waits had slow writers reserve only after a failed take, by a look that was two ticks old. Younger writers so overwrote older ones, and
each new holder chose another run for the keeper to clear. The table gives the mean and the worst of each seed's longest wait. The rejected rows were changes of one line, and were not committed.

| variant | seeds | mean | worst | over 3 s |
|---|---|---|---|---|
| As above | 100 | 2.59 s | 3.28 s | 10 |
| A free reservation is taken by CAS | 100 | 2.45 s | 3.27 s | 4 |
| That, and a writer reserves as it sends its take | 100 | 2.33 s | 3.06 s | 2 |
| **Those, and a new holder keeps the run** | 200 | 2.27 s | 2.82 s | 0 |
| Only the holder may take a long run once it has missed twice | 30 | 3.36 s | 3.77 s | |
| Large frames try the last quarter first | 30 | 2.70 s | 3.66 s | |

The wrong guess was that stricter turns would help. Forbidding takes without a reservation cut the large writes from 258 to 148.

The story still failed in about one seed of 300. Traces showed that the slow half of the writers lose nearly every race for a run that they saw free two ticks ago. So they all depend on the one reservation, whose turn takes them some 400 ms.
Most of the variants below tried to hand that round better, and hardly moved the result. Each was a few lines, and only the last was committed.

| variant | seeds | mean | worst |
|---|---|---|---|
| As before | 48 | 2.28 s | 2.65 s |
| The holder races for no other run | 48 | 2.26 s | 2.74 s |
| It tries its own run unseen | 48 | 2.22 s | 2.75 s |
| The next look rides on the take | 40 | 2.26 s | 2.85 s |
| Younger writers stand back for longer | 40 | 2.46 s | 2.83 s |
| An older writer takes the reservation over sooner | 40 | 2.19 s | 3.42 s |
| A waiting writer closes its small chunks | 40 | 2.23 s | 2.63 s |
| An old writer overwrites a free word | 64 | 2.22 s | 3.81 s |
| The reserved run is always the log's end | 48 | 2.29 s | 2.91 s |
| **While a long run is reserved, small chunks keep to the lower half, and large ones lie end to end in the upper** | 400 | 1.68 s | 2.32 s |

That serves several slow writers at once. The twelve large writers now make 389 puts where they made 265, and the three small ones 9,600 where they made 15,000. Each small one still gets seven times the log's units that a large one gets.

## Pushing back

A tick costs the servers nearly the same number of messages however many requests it holds. That decides between the options.

| option | verdict |
|---|---|
| A window of requests in flight for each client, as in TCP | Not built. It splits a tick into several small batches, so the servers do more work for each request just when they have none to spare. |
| A figure that the keeper publishes, like the log's pace | Not built. Gets must work with no keeper, and a starved keeper is the first sign of overload. |
| A server that refuses | Ruled out, because a memory server has no logic. |
| **Each client sends whole batches less often, and refuses what comes between** (`852278a`) | Chosen. It needs no shared state, and it keeps batches large. |

The signal is a home that owes a reply for longer than 5 ms plus twice its quickest recent reply, in five batches in a row.

**What failed.** The first version slowed clients down on a slow link that was not overloaded, which the story `TheHomeDiesOnASlowLink` caught.
Only clients that batch are judged now, and the quickest reply is taken over a window. The throttle also hardly engages when clients and servers
share cores, because a client that is itself waiting for a core finds its replies already there when it wakes. On one machine, 750 clients did about
3.5 million operations a second at a p99 of 190 to 460 ms. 1,100 clients did 2.8 to 4.1 million, and one run had 973 failed operations. No run had a failover.

**What was not done.** The aim was one way to push back. There are now three: the throttle, the log's pace with its admission limit, and the
reservation for large writes. The last two could not be deleted, because the throttle sees a busy home and not a slow fold.

## What it does under overload

With the cluster on four cores and the clients on others, twice the capacity gave 1.18 to 1.34 million operations a second with none failed, where `7f6d071` gave
0.46 to 0.99 million and up to 11 false failovers. But the gets that were admitted had a p99 of over 500 ms, against a target of 50. The likely cause is a rule that looked harmless. A client
with nothing in flight is never refused, so the first batch that comes in a gap is accepted and waits the gap out, and the longest gap is 500 ms.

## Steering the gap

That guess was right. `a5d86b7` refuses all of a tick that comes in a gap but its first request, and steers the gap by the length of the homes' queue and its growth, where it used to count late batches. A client whose own
machine is saturated sees no late reply, so it also limits its requests in flight when even its quickest get takes half a second. The runs below had the cluster on four cores, where its peak was 300 to 370 clients. Each is a single run, and
the host's load varied between rows.

| change | clients | before | after |
|---|---|---|---|
| The steered gap (`a5d86b7`) | 500 before, 1,000 after | Admitted gets have a p99 of over 500 ms. | 25 to 57 ms, from the fourth second |
| A lone request waits for the next batch, and a throttled batch's steps wait 40 ms for each other and not 5 (`d5f15b9`) | 1,200 | 0.080 messages an operation, and 1.0 million operations a second | 0.076, and the same rate |
| A home counts as late only if its exchange before was late too (`13355ac`) | One, in the simulator, with a thirtieth of the messages up to 200 ms late | Ticks were refused in 51 of 100 seeds, up to 50 of 400. | In 3 of 100, up to 11 |

The last came from a run on separate machines, where 1% of packet loss took the p99 from 15 ms to over 400, and it stayed high for 40 s after the loss had ended. That run has not been repeated.

Runs at five times the capacity had not ended because the keepers could not fold, so the writes that had been accepted ran into their deadlines. [The log under a burst](log-under-a-burst.md) has that story.

**What remains.** A throttled client sends 0.07 messages for each operation, against 0.052. By a count from the code, the rest are the raises of the progress count, roll calls and closes of chunks, which wait only 110 ms for a message to ride on.
They could wait for the next batch, but that would lengthen the time in which a server's restore goes unnoticed, so it was not tried. And a fleet that starts at once at five times the capacity has queued seconds of work before any
client has had two replies to judge by.

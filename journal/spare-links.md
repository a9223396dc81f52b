# Background work takes what the links have to spare

**Problem.** In `crash-on-busy-links`, ten servers at 8+1 and two keepers each have a link of 250 Mbit/s, under 100,000 operations a second of the main job. After a home's crash the p99 stayed at many times normal, and some runs failed requests.

## Every byte on each link

`benchmarks/busy_links.py` counts them by sender and receiver. These are Mbit/s at `b12b521`, from one run. They are counted ahead of the receiver's queue, so they include what that drops.

| link | before | 10 to 25 s after the crash | the same, with a paced rebuild |
|---|---|---|---|
| The heir sends to clients + keepers | 81 + 20 | 150 + 64 | 144 + 53 |
| The heir receives from clients + keepers | 28 + 9 | 43 + 13 | 42 + 16 |
| Another server sends to clients + keepers, on average | 86 + 20 | 107 + 57 | 98 + 45 |
| Another server receives from clients + keepers | 32 + 9 | 33 + 14 | 30 + 16 |
| A keeper receives | 98 | **259** | 207 |
| A keeper sends | 46 | 62 | 72 |
| In the logs, MiB | 39 | 99, and rising | 38 |

There were three causes.

1. **The rebuild filled the keepers' links.** Each shard had 6 MiB in flight, so five of them had a second's worth of a link. Folding waited behind that at each of its round trips, and the logs grew. In another run one keeper had all ten shards before the crash. Its p99 reached 10 s, and 2,717 requests failed.
2. **The client's throttle stayed shut.** With the rebuild limited to 1 MiB/s, the p99 still lay flat at 280 ms for 10 s. With a paced rebuild it lay at 300 to 400 ms for 35 s. With the throttle taken out, its median was 57 ms. The failover's pause opens the gap between batches.
   Where bytes are the limit, a longer gap sheds almost nothing, and makes each batch take longer. That delay grows with the gap, and the delay that the throttle put up with grew only with its root.
3. **The heir has two homes,** and so sends at 85% of its link where the others send at 65%. Decoding adds only a quarter to the others, because most gets are answered from logs.

I had expected decoding and the servers' links to be the cause. I also expected pacing to be enough. By itself it made the p99 worse, 323 ms against 48 and 1,258 in the two runs before, because of the second cause.

## The signal

| option | verdict |
|---|---|
| Rest while the log is over half full, as before | It acts only once writers are about to wait, and knows nothing of clients' gets. |
| A rate that the operator sets | The right one changes with the load. It remains as an upper limit. |
| The servers' byte counters | They need the links' rates, and miss switches and other tenants. |
| Priorities in the network, or a TCP that yields | They need the network's or the kernel's help. |
| The delay of the probes | A sample comes every 200 ms, which is as long as a fold's burst. |
| **The delay of the work's own slices** | Chosen. It covers both directions of both links, and costs no message. |

Only the last was built. A slice is late if it takes 2 ms more than one and a half times the quickest round trip of its connections. So the work has about that much in any queue, and stalls by itself when a burst of clients' traffic gets ahead of it.

- **Rests.** I first rested after every late slice. Two transfers then made each other late, and in `ARebuildTakesWhatTheLinksSpare` they used under a third of an idle link. Now only a slice that cannot shrink is followed by a rest.
- **A busy thread** finds every reply late. So a timer is set for the moment at which the slice is due, and the allowance grows by four times the lateness of that timer.
- **The floor** is a segment in 32 s for each thread, and at least 0.5 MB/s. A rebuild that never ends is a loss that waits to happen.

## What is read most comes first

Keepers see no gets. So a client that reads a segment with a lost block writes its id to the home's directory, at most five times a second and with its next message. The keeper counts those samples. Among blocks that are equally at risk, data comes before parity, and then the most named.
The call word would have done as well, but these calls would have crowded out those for a larger index. Its gain on real links was not measured by itself.

## Results

Each row is one run, on cores whose neighbours were busy. The script allows a tenth of the seconds to be slow, so **the bug is still open.**

| build | normal p99, ms | median p99 from 10 s on | seconds over 3 times normal | longest wait, s | failed |
|---|---|---|---|---|---|
| `b12b521`, all shards on one keeper | 18 | 1,258 | 44 of 45 | 10.0 | 2,717 |
| `b12b521` | 28 | 48 | 9 of 29 | 3.3 | 0 |
| Paced | 30 | 323 | 27 of 30 | 1.4 | 0 |
| Paced, with no throttle | 30 | 57 | 10 of 30 | 2.9 | 0 |
| Paced, with helpers | 29 | 327 | 38 of 45 | 2.0 | 0 |
| `7958889`, which also has the client's new budget | 30 | 47 | 10 of 45 | 3.0 | 0 |
| The same, with a silent home | 29 | 62 | 15 of 45 | 4.1 | 0 |

So the last two are no better than the old build's good run, and too few to show that its bad runs are gone. What they do show is level logs, and keepers' links at 85%. That costs time: the rebuild makes about 2.3 MiB/s under this load, where it made 4.5 by starving the folds.

## What is left

The heir still sends 165 Mbit/s to clients and 57 to keepers. The remaining slow seconds are probably the bursts of its two folds and of cleaning on that link, but I did not trace them. Without a fault the p99 already jumps between 20 and 100 ms.

Cleaning, scrubs, and the reading of a rebuild that has met damage did not use the signal [until later](upkeep-on-spare-links.md). All three read through `SegmentWalk`, 1 to 4 MiB at once. `read_stripes` takes the signal already, but a walk must then read its part over several steps. Smaller parts would make cleaning pad more stripes, and longer steps would hold up a failover.

# How far a tick is from the hardware's limit

**Problem.** [An earlier search](cost-of-a-tick.md) found no change that made the main job cheaper, and could not see a gain of under 2%. It also did not say how cheap a tick
could be. This page works that out for each part, and then takes the parts that were furthest from their limits. A tick is a batch of 242 operations.

**Method.** Up to four clusters ran the main job at the same moment on the same ten cores, three or four times for 5 s. The host's load moved the total between 760 and 1,750 µs
a tick within two hours, but it moved all four alike. The clients' and the servers' CPU times were compared apart, since a change touches only one of them. That resolves about 3 µs
in the servers and 10 in the clients. The cores were EPYC of family 26, in a virtual machine that has no performance counters, so stalls were found from the addresses of timer samples.

## The limits

A tick moves 340 KB between clients and servers, and the keepers move 140 KB more. One core fetched scattered cache lines at 9 ns each, which is 7 GB/s, and no kind of prefetch did better.
The first column is one profile, taken when a tick cost 1,284 µs. The limits are arithmetic from those two figures, apart from the kernel's, which is what the bare probe pays for the same messages.

| part | µs a tick | limit | what sets the limit |
|---|---|---|---|
| The kernel: waking a sleeping core, about 13 times | 173 | the same | An interrupt to a halted virtual core takes about 12 µs. |
| The kernel: TCP, for 18 messages and 10 bare ACKs | about 330 | the same | Six servers hold data, so the protocol needs nine exchanges. Each connection is used once in 50 ms, and TCP acknowledges within 40. |
| The kernel: copies and pages | about 85 | 70 | 480 KB, copied in and out. |
| Servers' own code | 141 | 65 | 7,500 cache lines of the region. |
| The client library, with its checksums and copies | 295 | about 110 | 10,000 cache lines of requests, operations, frames and results, if its instructions hid behind their misses. |
| The load generator and its check | 63 | the same | The job defines it, and Valkey's runs pay it too. |
| Keepers and etcd | 106 | about 45 | Each byte is fetched, summed, copied and sent. |
| Not attributed | about 90 | | |

So this protocol on TCP cannot cost less than about 860 of those 1,284 µs. Valkey costs 1.3 to 1.4 times what Tessera does, so twice Valkey would be 835 to 900. **The goal lies at the limit itself,** and
two thirds of that limit is the kernel's. Only fewer or cheaper messages move it: see [seven messages](seven-messages.md) and [datagrams](sockets-and-datagrams.md).

## What each change gains by itself

Each row gives the change in µs a tick against the build just before it, for every run.

| change | runs | verdict |
|---|---|---|
| Servers: a run of WRITEs shares one fence (`f3450ff`) | -9, -9, -10 | Kept. The fence was 20 µs of the profile, because each WRITE waited for its own cache misses. |
| Servers: their buffers lie in huge pages (`f3450ff`) | -8, -10, -3 | Kept. |
| Servers: prefetch for writing before a WRITE or a CAS | -4, -3, +3 | Kept, as it is the right instruction. The gain is within the noise. |
| Servers: prefetch into the second-level cache only | +32, +43, +38 | Worse. |
| Servers: prefetch as non-temporal | +8, -1, -8 | No gain. |
| Servers: prefetch only a verb's first 256 bytes | +19, +17, +8 | Worse. The processor does not follow a run of 1,250 bytes by itself. |
| Clients: compile with `-mprfchw` (`4be4efe`) | -19, -14, +6 | Kept. Without the flag, the compiler had silently turned every prefetch for writing into one for reading. |
| Clients: prefetch operations and hints for writing too (`4be4efe`) | -1, -16, -7 | Kept. |
| Clients: make a put's frame around the copy of its value (`4a63d75`) | -2, -12, -6, -25 | Kept. It spares one allocation and one copy, whatever the value's size. |
| Clients: no `malloc`, and no priority words for a waiting plain put (`9321dd8`) | +4, -1, +9, +8 | Nothing here. With four times 200 clients, it gave -15, -95 and -13, so it is kept for the peak. |
| Clients: all of the heap in huge pages, by a setting of the C library | -11, -5, -9 | Not kept, because a library must not change its host's heap. |
| Clients: no ticket for each request (`a136d3b`, bit 2) | +14, -5, +1, -3 | No gain, although the profile gave them 15 µs. |
| Clients: prefetch less of a write that is being logged (`a136d3b`, bit 3) | +16, +17, -3, +8 | Worse. |
| **Clients: a turn's plain gets as one array** (`a136d3b`, bit 0) | -22, -25, -22, and later -27, -36, -41, -27 | Not kept. See below. |

The changes that were kept add up to about 45 µs, or 4%. Their sum was not timed in one step. In three alternate runs, the whole release then did 4% more than 0.1.0, which is within the spread of such runs.

**The array of gets** wins 2 to 3%, and is the best idea that is left in the library. The prototype keeps no deadlines, and makes every shard's gets wait for the slowest home. Gets that are not plain must
still go to the usual state machine. So the checks that make a get linearizable would stand twice, which is what [one engine](client-engine.md) was built to end. That is a poor price for 3%.

## The peak

At 900 clients the probe costs 581 µs a tick, and has a p99 of 0.8 ms. Tessera costs 1,110 to 1,630, depending on the host's load, so 32 cores are 63 to 92% busy at 4.4 million operations a second.
Near that limit, two things made it worse than its CPU time alone would.

- **Plain puts that wait for a hot key.** Once eight or fewer requests of a tick were left, each waiting put slept on a timer of its own and sent its own look at the slot. A slow tick so became a costly one.
  They now look together (`413c739`). In turn on one cluster, the p99 of gets was 1,208 and 24 ms without this, and 3.4 and 5.4 ms with it. The first of those four runs also met a cold cluster. At 200 clients it makes no difference.
- **A server's threads waited behind clients for a processor.** They now ask for a time slice of 100 µs (`02fb21e`), which makes the scheduler run them when they wake. With 800 clients on a busy host, in two
  runs each, the p99 of gets was 1.9 and 2.3 s without it, and 10 ms both times with it. It changes nothing on an idle machine. On ten crowded cores it cost the main job -16, +17 and +89 µs, because a server that
  runs at once finds fewer messages waiting. A server that has its machine to itself is not affected.

Those runs lasted 3 or 4 s, and the best of them held 4.4 million a second. Over 30 s, on a busier host, a tick cost 1,600 µs and the peak was 2.9 million. So CPU time still stands between this
and 8.75 million: that rate leaves 885 µs of 32 cores for each tick, which is about the limit above.

Halving the clients' chunks, which shortens a failover at the peak, had cost the main job 0.6 messages a tick. A write whose chunk comes too late sends two of its own. Chunks are now small only in a log that holds much (`8cbd892`).

## Wrong guesses

- That nothing under 2% could be measured. Comparing one kind of process, in clusters that run together, resolves a tenth of that.
- That a profile's figure is what removing the code will gain. It was right for the fence within a factor of two, and wholly wrong for the tickets.
- That the bare ACKs could be saved. They are a third of all packets, but delaying one only moves it to a timer, where no process is charged for it.
- That touching fewer lines is always cheaper. A write that was prefetched in part met the rest of its lines one at a time, a round later.

# Socket options and datagrams

**Problem.** A bare probe that sends the main job's messages, with no store behind it, costs the servers about 440 µs a tick, and does about a fifth more for each
CPU-second with datagrams than with TCP. Tessera's servers cost 570 to 630, which includes the keepers' folding.

Each variant was built into the real client and server (commit `e7bd36e`), and ran the main job beside the unchanged code, three times. The figures are microseconds of
CPU time for a tick, in all processes.

| variant | unchanged | with it | verdict |
|---|---|---|---|
| Reno in place of this machine's BBR | 1,691, 1,811, 1,877 | 1,674, 1,775, 1,838 | Kept, on loopback only. Between machines the choice stays the operator's, so only a local cluster gains. |
| Fixed socket buffers of 2 MiB | 1,951, 1,917, 1,857 | 1,940, 1,915, 1,844 | Under 1%, and it turns the kernel's tuning off. |
| The server's buffers in a huge page | 1,691, 1,811, 1,877 | 1,692, 1,798, 1,872 | No gain. |
| Datagrams of up to 65,000 bytes between clients and servers, never resent | 1,690, 1,678, 1,681 | 1,663, 1,646, 1,659 | 1.3 to 1.9%. Not kept. |

**Datagrams** took 4% off the clients and added 2% to the servers. That is the best case: loopback, nothing lost, nothing kept for resending, no congestion control and no
encryption. A real design would add a copy of all that is sent, acknowledgements and a record layer of its own. Why the probe gains ten times as much was not established.
It uses one socket for all servers and blocks in `recv`, whereas the trial kept a socket for each connection and epoll, so part of the probe's gain may not come from datagrams at all.
The trial also ran on a machine that was kept busy by four other clusters. It was not tried with loss or with encryption, each of which can only cost more.

**Smaller packets** were tried with the probe, in a network namespace whose loopback had that MTU. TCP and datagrams ran at the same moment, twice. The figures are µs a tick.

| MTU | TCP | datagrams that IP cuts into fragments | TCP | datagrams with segmentation and receive offload |
|---|---|---|---|---|
| 65,536 | 743, 689 | 634, 588 | | |
| 9,000 | 793, 854 | 876, 924 | 764, 794 | 658, 667 |
| 1,500 | 757, 723 | 1,293, 1,220 | 913, 823 | 794, 696 |

So datagrams need both offloads, and then save the probe about 120 µs, which is 9% of Tessera's tick. Eight of those ten runs lost datagrams, on loopback, so a real design needs its own resending and congestion control, which
would spend part of that. It was not built.

**What is left above the probe.** A message costs the server three system calls, as it does the probe. In a profile, a quarter of the server's time is its own code, nearly all of it
in the prefetches and copies of the region. Another quarter is waking and sleeping, and the rest is TCP and the kernel's copies.

**Not tried.** A verb's header is 12 bytes, and all of a tick's headers are about 2% of its bytes, so halving them would be below what these runs can show. In a profile of the client,
reading the clock was 0.6% and epoll about 3%, so the event loop was left as it is.

**A wrong measurement.** The first run showed datagrams exactly level with TCP. The switch tested the program's name, which `tessera` passes on unchanged to `tessera-lab`, so it was
never on. The second run checked the kernel's count of datagrams.

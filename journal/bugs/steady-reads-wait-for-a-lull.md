# steady-reads-wait-for-a-lull

**Found by.** An independent test of the gateway.

**How it showed.** On a link with a round trip of 40 ms, `GET`s at 60 a second on one connection waited 10 s each.

**Cause.** Overlapping reads are confirmed when none is in flight, and new ones kept being admitted, until 256 had gathered.

**Fix.** No read joins while the first in the queue waits to be confirmed.

**What failed.** The script still gave waits of 2 s. The client took the kernel's round trip to the script's relay for the length of the link, and so throttled
an idle cluster. With that mended in the client, the longest wait of five runs was 491 ms.

**Cost.** A deep pipeline is confirmed in batches of at most 128 reads, where it was 256.

**Test.** `Order.SteadyReadsDoNotWaitForALull` and `tests/repros/steady-reads-wait-for-a-lull.py`.

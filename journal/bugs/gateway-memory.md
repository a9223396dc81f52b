# gateway-memory

This also covers `appends-escape-buffer-memory` and `keys-escape-buffer-memory`.

**Found by.** An earlier independent test found the first, and an independent test of the gateway the others.

**How it showed.** Thirty connections that read values of 4 MiB took a gateway to 5.8 GB under a limit of 1 GiB. Pipelined `APPEND`s to large values,
and `KEYS`, also passed the limit.

**Cause.** Values were counted only after they had arrived. The copy that an `APPEND` makes, and the list that `KEYS` gathers, were not counted at
all.

**Fix.** Whatever holds memory has a charge on one budget, and each thread's client bounds the bytes that it fetches. A command frees its copy when it
ends. A read whose answer has no room is dropped, and made again when its turn comes. [Keeping the gateway within its memory](../gateway-memory.md) has
the measurements.

**What failed.** At first a read whose answer had no room was refused. Eight connections that each pipelined 100 values of 4 MiB then got one value
each, and a test failed by chance when they got none.

The pages that a client reads for a scan were also outside every limit, so 24 walks took 199 MiB under a limit of 128. A limit of 8,192 keys at a time for
each thread left 147 MiB, because a key can take 8 KiB while it is read: 24 `DBSIZE`s alone took 132 MiB. A thread now reads about 2,048 keys at a time, in pages of 1,024, and further
walks take turns. The peak is then 106 to 114 MiB, and a walk makes four times as many round trips.

**Cost.** When half of the limit is in use, a command that needs over 64 KiB gets `UNAVAILABLE`. Values that are much larger than expected are fetched
twice.

**Test.** `GatewayOnCluster.StaysWithinItsMemory*`, `EitherOrder.ReadsThatTurnFromSmallValuesToTheLargestSlowDownAndAreAllServed`, and the three
scripts of these names in `tests/repros`.

# A pause leaves stale latches for minutes

**Problem.** The end of an epoch cuts the writers that hold latches. A put that met such a latch called the keeper, and took the slow path. A shard has one word for calls, so the keeper freed one latch at each poll.
Under 350 clients, a tenth of all puts found a latch that was no rival's, and some were still there 106 s after a log had grown.

**Fix.** A call about a stale latch now makes the keeper read all the latches of that part of the index, and free every stale one. For each it does what it did for one: it cuts the holder, erases the deeds, and frees the latch by CAS from the word that it read.
It first reads only the latch that was named, so the calls that are still under way after a sweep cost no second one. A part's latches are at most about 1 MiB.

| 350 clients, in the prototype | operations per CPU-second | messages a tick | puts that find a latch that is no rival's |
|---|---|---|---|
| One for each call | 349,000 | 12.7 | 9.8% |
| All of a part | 375,000 | 10.7 | 0.4% |

Sweeping the whole index after every pause was not built. It would read 30 MB of a full-size shard whether or not a writer had been cut, and would miss the writers that another shard's pause has cut.

The story is `OneCallFreesEveryStaleLatch`. `AWriterDiesWithALatch` catches the mutant that leaves the deeds.

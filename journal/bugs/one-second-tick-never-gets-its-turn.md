# `one-second-tick-never-gets-its-turn` and `many-slow-pollers-wait`

**Found by** an independent test of the fix for `slow-tick-never-gets-its-turn`, and the manual.

**How they showed.** Beside a client that increments a key 60 times a second, all 3 increments of a client that polls once a second reached their deadline. So did 49 of 100 clients that poll every 50 ms and each increment one key.

**Cause.** A turn at a key is a claim, a log step and a publish, and such a client took a tick for each. The others wait 2 s at most, because they cannot tell a slow writer from a dead one, and 100 turns of three ticks take 15 s.

**Fix.** A write that has lost, and is 300 ms old, has the poll go on while it takes its turn, as [a get that keeps being overtaken](slow-poller-cannot-read.md) does. The turn then takes three round trips and not three ticks. It does not prolong a poll while it waits for
others. Only the timing changes, and no step of the protocol. A longer patience was rejected, because a writer that died would then hold the key for most of the others' deadline.

**Cost.** Such a poll takes up to 2 ms, at most once in 20 ms. It gains little where three round trips take longer than that, which leaves [`slow-link-waits`](slow-link-waits.md).

**Tests.** The story `ASlowWriterAsksToHurryItsTurn` shows that the write asks for it, and both scripts show the effect.

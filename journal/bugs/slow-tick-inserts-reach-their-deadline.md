# `slow-tick-inserts-reach-their-deadline` and `slower-tick-inserts-reach-their-deadline`

**Found by** an independent test of the client's limit on requests.

**How it showed.** With no fault, a game that polls every 0.6 s and inserts 500 keys in each tick had 15,402 of 17,500 puts reach their deadline. No answer was wrong.

**Cause.** The first guess, that the index kept being resized, was wrong: a trace showed no resize. A poll that had results to return read each socket only once, which took less than a tick's replies. The rest waited for the next
poll, so a round trip grew from one tick to five. A chunk lasts a second, so each then lapsed before the writes that had been promised its room had heard of their claims.

**Fix.** A poll first reads its sockets until they are empty, for up to a twentieth of the time since the last one, and only then runs its timers. And a write that is 2 s old has the poll go on for as long,
so that it needs one tick and not seven. That second part came with [`drain-starves-a-ticking-game`](drain-starves-a-ticking-game.md).

**Tried.** A poll that went on for 2 ms after a long gap left 13,039 failures. Emptying the sockets alone passed at 0.6 s, but a put still took seven or eight ticks. So it failed in one of two runs at 0.9 s, and in two of three at 0.6 s beside a storm of other processes.

**Cost.** In those two cases a poll can take a twentieth of the gap before it, and at most 50 ms, where the limit was 2 ms. That changes nothing for a game that polls 25 times a second or more. A poll that finds replies after a gap makes one more system call.

**What remains.** A tick of 0.9 s passed. At 1.5 s, where the deadline holds six polls and no chunk lasts from one to the next, 680 puts failed in a run on a busy machine, and none in a run on a quieter one. Such a program needs `io_thread`, a longer timeout, or polls that wait.

**Tests.** The story `ALateWriteAsksToHurry`, and both scripts. The second [was mended later](slower-tick-inserts-reach-their-deadline.md).

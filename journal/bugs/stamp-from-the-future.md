# `stamp-from-the-future`

**Found by** seed 280 of the profile `splits`, at `b62e005`.

**Cause.** A stamp was the middle of three clocks: the server's, the keeper's wall clock, and the keeper's estimate of the cluster's time, which runs on its monotonic clock. So one machine had two of the three votes.
A time that is ahead looks wrong at first, and then new for 2.5 s, however long the keeper has been dead.

| option | verdict |
|---|---|
| A stamp counts only once the reader has seen it rise | It needs no wall clock at all. But every new or idle client, and every command, would wait up to half a second in a healthy cluster. |
| The stamp is the server's time alone | It is the least code. But then one wrong clock is enough again: a server that is ahead, and goes back with its clock by as much. |
| The earliest of the three | Readers learn how old a new stamp usually is. They would learn a slow keeper's error, and apply it to the next keeper's stamps. |
| **The stamp has the server's time too, and both must be new** | Chosen. The word had 32 bits to spare, and release 0.3.1 ignores them. |

The stamp's age by the server's clock is now exact, and is never learnt. So an old stamp looks new only if that server's clock has gone back, and the reader's has gone back as far, or is as far behind. A client needs that of every copy and of most voters, which the promises exclude.

**Cost.** There is no further message or wait. Under a keeper of 0.3.1, an idle client of a server whose clock is over a second wrong waits for the next stamp.

**Tests.** `AHomeGoesBackBehindAStampFromTheFuture` and `ClocksGoBackBehindAStampFromTheFuture` failed in 10 of 10 seeds. The mutant is `stamp_by_the_keepers_clocks`. In the unit test of a server whose clock is steadily wrong, the stamps now carry that error, as a keeper's do.

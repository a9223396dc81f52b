# A helper idled while another server had offers

**Problem.** `EveryKeeperHelps` failed about 2 seeds in 90. Its rebuild took 980 to 1,880 ms in 60 seeds, and may take 1,754.

**Cause.** A helper looks at all servers twice a second, and every 10 ms at those where it had lately seen a loan. The first server to answer filled both of its places, so it read no other server's entries, and it skipped the looks that fell due while it was busy.
It thus knew of one server only. When that one's offers ran out, it slept until its next look at all of them. In the slowest seed all three helpers idled for about 300 ms beside 11 open offers, and then 33.

The first guess was that the shard's slow keeper took too large a share of the blocks. In that seed it made 9 of 54, and its own helper made 4.

**Fix.** A helper is eager for a whole group, since the next offer may lie on any of its servers. It still looks only while it has a free place.
`AHelperGoesOnAtAnotherServer` limits the time between two offers that a lone helper takes, and the mutant `eager_at_one_server` is the old rule. One play catches it in 21 seeds of 30, so the story plays three times. `EveryKeeperHelps` is unchanged.

| build | seeds | least, median and most ms | failed |
|---|---|---|---|
| Before | 60 | 980, 1,380, 1,880 | 2 |
| **Eager for a group** | 700 | 870, 1,310, 1,620 | 0 |
| The same, and a step makes its offers before its own blocks | 160 | 810, 1,120, 1,350 | 0 |

The last was not taken. It gains one step, which is 50 ms unless the link is very slow. But even the smallest rebuild would lend its blocks and take them back, and the last step would leave its notices standing.

**What is left.** In the story the first offers come after 325 ms, and a helper's first look up to 500 ms after that. At the end, the slow keeper's last blocks take up to 400 ms.

# `slow-link-waits`, `resizes-restart-slow-puts` and `transaction-starves-in-a-tiny-log`

These are **open**.

**Found by** the manual and the simulator.

**How they show.** With no fault, many of 100 clients with round trips of 50 ms that each increment one key reach their deadline of 10 s. In seeds 589167 and 469662, a put on a link of 40 KB a second passed its deadline,
once while the index kept growing and once behind 39 other puts. No answer is wrong.

**Cause.** A write that depends on the key's value needs a claim, a log step and a publish, and no two can overlap. At 50 ms each, 100 of them take 15 s even if no turn is wasted. A resize of the index also restarts every request in flight.

**Why there is no fix here.** Each increment must see the one before it, and clients learn of each other only through servers that have no logic. So any protocol needs a round trip for each writer, and enough writers pass any deadline. Only logic on the server
could merge them. Carrying requests across a resize was not tried. The two seeds give other runs since the code has changed, so they no longer show it.

Clients that are near their servers and merely poll seldom [no longer wait so for one key](one-second-tick-never-gets-its-turn.md).

The script's 100 turns would have to take under two round trips each. A writer must see the slot that the last one published, read that record beside its claim, and have its own on the standbys before it publishes. Those are three, and each
needs the answer to the one before. To claim before the last publish, or to apply the increments of others, would need new words in the servers' memory.

**Tests.** The script `slow-link-waits`, which is expected to fail. `TheHomeDiesOnASlowLink` holds six writers to 5 s.

Seed 83009617 at `4c95e1e7` looks like the two seeds. With no fault, a log of 8 KiB and a slow keeper, an update ended 10.09 s after it was first offered. It had waited through a move and two rehashes, and for the log. It was not traced further.

Seed 3000000147 at `157f7294` is of that kind too, and was traced. Five clients shared a log of 64 units, in which most frames count as large, and single writes waited for up to 1.3 s. Backups and resizes paused the shard four times. A function on five keys needs about ten frames, and each waited for a chunk of its own as if it had just arrived, since a reservation goes by the time since its client's last chunk. It passed its deadline of 10 s, and was not applied. Ranking reservations by the transaction's age has not been tried.

## Stories in place of the seeds

A seed's number means nothing once the code has changed, so the known issues now name two causes in place of five seeds. Each has a story that is expected to fail, beside a control that passed 200 seeds.

| seeds | issue | story, and its control |
|---|---|---|
| 589167 | `resizes-restart-slow-puts` | `PutsCrossANarrowLinkBetweenResizes` failed in all 200 seeds. Its 50 puts take 3.7 s in `PutsCrossANarrowLink`, and about 6.5 s with a resize every 2 s. |
| 3000000147, and by their looks 2927 and 83009617 | `transaction-starves-in-a-tiny-log` | `ATransactionOfTenKeysSharesATinyLog` failed in 197. With one key, the same transaction took under a second in the six seeds that were timed. |

Seed 469662 has no story. It passed its deadline by 6 ms, counted from a try that was refused as busy, and it passed with the default size of bursts.

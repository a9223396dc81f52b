# Failures among the seeds from 2,000,000,000

After [the put that applied twice](bugs/interrupted-failover-applies-a-put-twice.md) was mended, the goal was 100,000 fresh seeds. Only 25,750 ran, because six shared cores gave about five a second. The code changed meanwhile, and no commit after `fc5a4c05` was swept.

| commit | seeds | passed | failed |
|---|---|---|---|
| `59e0b47a` | 2000000000..2000003499 | 3,498 | 2 |
| `98b724be` | 2000003500..2000005999 | 2,500 | 0 |
| `d9702656` | 2000006000..2000009499 | 3,498 | 2 |
| `f66677ea` | 2000009500..2000010999 | 1,500 | 0 |
| `cf2d5732` | 2000011000..2000012999 | 1,999 | 1 |
| `d6092b01` | 2000013000..2000014499 | 1,500 | 0 |
| `ac7cd071` | 2000014500..2000016499 | 2,000 | 0 |
| `f66677ea` | 2100000000..2100001999 | 2,000 | 0 |
| `cf2d5732` | 2100002000..2100003499 | 1,500 | 0 |
| `d6092b01` | 2100003500..2100005499 | 2,000 | 0 |
| `ac7cd071` | 2100005500..2100006999 | 1,500 | 0 |
| `fc5a4c05` | 2200000000..2200002249 | 2,250 | 0 |

## What failed

| seed | how it showed | verdict |
|---|---|---|
| 2000011208 | A key expired early, which is a wrong answer. | [Mended](bugs/small-clock-error-outvotes-a-survivor.md). |
| 2000001394 | A shard waited for the operator. | [Mended](bugs/seeds-that-make-no-progress.md#the-last-copy-moved-unseen-2000001394). |
| 2000003329, 2000006740 and 2000008605 | After the last crash, keys with an expiry were unavailable. | [The price of a rule](bugs/large-racks-take-the-clusters-time.md). The simulator changed. |

## Open

Seed 2927 fails at `fc5a4c05`. It was met outside these ranges. In a run with no faults, a transaction ends as unavailable at its deadline of 10 s, because the log is full. No answer is wrong.

The log has 8 KiB, and the keeper is so slow that each pause takes 0.5 to 1 s. A split, two rehashes and a move fall within those 10 s, and five clients compete for chunks in between. That resembles [`burst-of-inserts-is-late`](bugs/burst-of-inserts-is-late.md). Whether the transaction also got less than its share of the log is not traced.

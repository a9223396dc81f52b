# Scripts of fixed bugs on a starved machine

Seven scripts that had passed on 570b626 failed on 43aa64d, at a load of about 120 on 32 cores. That run kept only their last lines. So each was repeated on the earlier commit and on the later one or 2e88a48, mostly pinned to a few cores beside busy loops.
None showed a regression.

| script | what it said | what the repeats showed |
|---|---|---|
| `address-reused` | 4 keys were wrong. | The script was at fault. It counted a key as acknowledged if its only write had ended as unknown, and then took its absence for a wrong answer. Five starved runs had 511 such keys, and no other wrong one. It now allows absence until a write is acknowledged, and also reads the keys whose writes were refused. It still fails on 0.1.0. |
| `keepers-die-in-move-stops-gets` | 1,848 of 2,000 gets failed. | The script was at fault. Its load gives up after 2 s of failures, which it did not notice, and it counted absent keys as failed gets. A load that stops after its first three batches leaves 1,846 absent, and one paused shard fails about 500. The script now repeats the load until it is complete, as does `last-keeper-crashes-in-a-pause`. It still fails on 0.1.0. |
| `inserts-fail-without-etcd` | The load stopped at 1,259,006 keys. | Probably starvation. On both commits, puts waited over 3 s for a starved keeper to grow an index, and the load gives up after 2 s. A load that did not give up stored every key in seven runs. Two more, on crowded cores, were stopped by hand while they were still storing keys. |
| `old-etcd-from-before-create` | The load stopped at 55,117 keys. | Probably starvation, but it did not recur. With no folding the load stops at about 46,000, and there one starved run waited for 1.7 s. The search found [another bug](bugs/young-keeper-exits-on-an-old-etcd.md). |
| `busy-keeper-yields-in-a-failover` | It took 17.3 s. | Starved runs took 12.8 s on the earlier commit, and up to 14.6 s after it. The transfer slows down, or [begins again](bugs/pause-restarts-a-long-failover.md). |
| `overwrites-stall-after-a-crash-when-nearly-full` | 116 puts were refused as busy, and none failed. | Starved runs had 202 such refusals on the earlier commit, and 6 after it. No put waited for over 0.6 s. |
| `paused-clients-starve-the-gateway` | The gateway took 0.29 cores, and the limit is 0.2. | Both commits take 0.14 to 0.31 on a busy machine, and 0.03 or less after 18 s. The bug took two cores. |

Many other scripts ignore the result of their load too. On a starved machine, check that first.

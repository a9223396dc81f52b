# `waves-of-keys-starve-a-backup` and `grown-index-keeps-a-small-cluster-full`

**Found by** an independent test of the core. Neither needs a fault. One index shrank too readily and the other too late, since the rule looked only at the keys.

| bug | how it showed | cause | fix |
|---|---|---|---|
| The first | While a tenth of a shard's keys came and went every 10 s, a backup had not ended after 150 s and 21 resizes. It had written 435 MB for 107 MB of data. | Each wave passed for a bulk load, so the index grew ahead, and gave that back seconds later. Each resize makes a scan start the shard again. | A growth within an hour of a shrink keeps the index large for 30 s, and four times as long after each repeat, up to a day. That backup ended after 85 s and 3 resizes, with 247 MB. |
| The second | Servers of 96 MiB that were filled with small keys refused even overwrites after a third of the keys were deleted. | The index had taken the whole quota, and shrank only below 45%. Nor would it return to a size at which inserts had waited, until two thirds of the keys were gone. | A full shard shrinks its index to the usual load if that raises its quota, even while it was to stay large. It returns to such a size once it has a sixteenth fewer keys than at the most since then. |

**Tried, and not enough.** The second fix at first changed only the 45%, and the script still failed.

**Cost.** After a load that pauses and goes on, or after waves, an index can stay several times too large for that long, and `usable_bytes` is lower meanwhile. That [had to be bounded](held-index-refuses-puts.md).

**Not mended.** A new keeper of the shard starts again at 30 s. Waves whose index takes over an eighth of the room that is left, or that are more than an hour apart, still resize its index each time.

**Tests.** `Sizing.WavesOfKeysCauseEverFewerRehashes`, `Sizing.AFullShardTakesWhatItsIndexCanSpare`, `Sizing.AFullShardReturnsToSuchASizeOnlyWithFewerKeys`, and the two scripts.

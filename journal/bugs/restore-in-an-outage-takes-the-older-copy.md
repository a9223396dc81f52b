# `restore-in-an-outage-takes-the-older-copy`

**Found by** an independent test of the archive.

**How it showed.** While one group was out, an archiver died and was taken off the list. A restore from both took its copy, which lacked 22 of 22 synced saves.

**Cause.** Copies were ranked as wholes, by their lines. No line is drawn while a shard is out, but the syncs of shards without transactions go on. The ranking also put the sum of the terms first, which a new base raises without any change.

**Fix.** `archive/copies.cpp` compares the copies shard by shard, by their last batches, and the restore cuts at the latest passes of all lines. A copy serves another's line only if it has the same changes in the same passes, which a change of keepers can prevent.

**Cost.** A cold start may read some shards over the network.

**Tests.** The script, and the stories `TheArchiveWithTheLaterLineHasTheOlderKeys`, `TheOlderArchiveHasTheLaterTerms` and `ANewKeeperSendsOneArchiveATradeAgain`, with the mutants `copies_rank_by_lines` and `resent_changes_fit_any_line`. After every sync, the simulator also restores from one sound disk together with an old or damaged one.

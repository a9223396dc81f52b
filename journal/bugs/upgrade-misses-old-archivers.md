# `upgrade-misses-old-archivers`

**Found by** an independent test that followed the manual.

**How it showed.** `tessera upgrade` said that no old program was connected while both archivers were of 0.4.0. They went on confirming syncs at level 5. After a power cut they did not start the cluster cold, and logged no reason.

**Cause.** The command knew the keepers from etcd, and counted the servers' connections. An archiver has neither a key there nor a lasting connection.

**Nothing was lost.** An archiver stores and scrubs batches without decoding their entries, and it compacts nothing, since keepers send each new base. All four types, a sorted set with pages and a transaction came back from the files of old archivers once those were replaced.
In a trial with an etcd from before the upgrade, an old archiver did begin a cold start. It stopped at "keys that need a later release", as the old `restore --check` does, and the keys answered "lost" until a new archiver had loaded them.

**Fix.** An archiver's answer to a reader's greeting now ends with its highest level. Readers of 0.4.0 only compare those bytes. `upgrade` asks each listed archiver, and without `--force` it refuses if one is old or does not answer.

**Status.** During a cold start, `tessera status` said only that `tessera restore` ends the loss. The note of who accepted a loss is on that archiver's disk, so status cannot tell a cold start from an operator's recovery. Where every shard is lost and archivers are listed, it now also says to wait for them.

**Tests.** The script, and `StatusText.SaysToWaitWhileAnArchiverMayLoadTheCluster`.

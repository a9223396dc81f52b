# `restore-after-a-loss-tears-trades`

**Found by** an independent test.

**How it showed.** After a loss of blocks and the manual's restore, about 300 of 2,000 traded swords had two owners and as many had none. The restore exited with 0 and named no key.

**Cause.** Only the archive's refill looked for torn transactions.

**Fix.** A backup for a damaged shard that has had a transaction needs `--allow-torn`, and then lists those keys. See [the decision](../only-lost-keys.md).

**Test.** The script, and `TornKeys.*`.

# `refill-tears-a-transaction`

**Found by** a review. The manual admitted it as a limit.

**How it showed.** After some shards were refilled from the archive, an unsynced transaction could be left in part, and nothing said so.

**Cause.** A shard that loses its index loses its halves of the last transactions, while the other shards keep theirs.

**Fix.** The refill looks for a commit or a finish whose other half is in no file, and refuses with the keys (`archive/refill.cpp`). A survivor's files count only while its view lists their stream. At first they counted if they outlasted the lost shard's by a second, or showed no transaction, but both streams can end before the loss. Cutting the lost shards back to a line would tear more transactions with the survivors.

**Cost.** The operator must pass `--allow-torn`, and check the named keys. What remained is `refill-trusts-old-files`.

**Test.** The stories `AShardLosesItsHalvesOfUnsyncedArchivedTrades` and `ALostTradeIsInNoFileOfTheArchive`.

# `refill-trusts-old-files`

**Found by** a review of the refill's check for torn transactions.

**How it showed.** A refill from old copies of the running archivers' folders left a trade in part, and said nothing. By reading, so did a refill in which no transaction had yet reached the archive, if the other shard had lost keys too.

**Cause.** A survivor's files count as a witness if its view lists their stream, and an old copy has the same stream. A shard that has lost keys lists none, and was trusted if no file showed any transaction.

**Fix.** A restore now also asks the archivers that the cluster lists, and takes the best copy. A shard that has lost keys is never a witness.

**What was not built.** The view could remember which streams it listed when it took up the loss. Programs of the last release refuse a view with a new field.

**Cost.** If one shard has lost its index and another some keys, the refill needs `--allow-torn`, even in a cluster that has had no transaction.

**What remains.** If no archiver answers, only [a shard that has kept its index](old-copy-refills-old-values.md) tells an old copy of its folder from the folder.

**Tests.** The script, and the story `ALostTradeIsInNoFileAndItsOtherShardHasLostKeysToo`.

# Restores of old values, and syncs that missed a loss

A reading of the archive's code found several places that took old data for current.

| fault | cause | now |
|---|---|---|
| A second cold start loaded an archive that had fallen behind. | The note that lets an archiver resume its own load outlived the loss. | It counts only until the loss is settled. |
| An archiver could override an operator's acceptance. | It judged by views, which follow etcd, and noted a number that the operator might get. | It judges by the stored spec, edits only if no loss has come since, and notes the time of the lapse too. |
| A cold start, `--at` or the fallback for damage took a copy of any age. | Nothing compared what was read with what was wanted. | The loaded line must have kept up, and a shard that is 5 s older is refused. |
| A backup kept the archive's values out. | It wrote archived keys and settled the loss. | It does neither while the cluster has archivers. |
| A sync missed a loss. | It counted from a shard's first use, though it covers other clients' writes. | It counts from the open. |
| `WAITAOF` confirmed at once on a new connection. | A client that reconnects means the writes of its old one. | It syncs everything, and fails if there has ever been a loss. |
| A key that was put back kept today's value. | An expired entry was skipped. | It deletes the key. |

Restoring the archive over the backup would have brought deleted keys back, and shown old values meanwhile.

For `WAITAOF`, the losses since the gateway opened would not do, because a power cut restarts the gateway too. Always refusing would break pools that send it on another connection.

The price is that a power cut between a cold start and the archivers' next whole copy needs an operator.

# Failures among the seeds from 4,000,000

Seeds below 4,100,000 ran at 7f8429b0, and the others at f43d9c0c.

## Mended

- **4011411: a backup used freed memory.** `keep_ringing` returned when a shard was lost, which destroyed the tasks that rang at the other shards while links owed them replies.
  It now reports the loss and goes on. The story is `ABackupFindsAShardLostWhileItRingsAtAnother`.
- **4109188 and 4111016: an idle shard cleaned for ever.** It looked like a leak, because the count of extents never stood still. A part can be as small as 64 cells, and with records as long as
  stripes each part padded half a stripe. That was over the 2% of garbage for which an idle shard cleans a segment. Records are now held back until a part's padding is at most 1/128 of it.
  A higher threshold would have left that garbage for good. The story is `CleaningInSmallPartsComesToAnEnd`.
- **4107961: the simulator's mistake.** A keeper's thread was still stalled when the last phase cut the other keeper off and crashed `m` servers. That phase now waits until some other keeper runs.
- **4001856 and 4116858** are in [`leaked-extents`](bugs/leaked-extents.md) and [`full-while-indexes-grow`](bugs/full-while-indexes-grow.md).

## Open

- **4108681: a shard waits for `tessera recover-etcd` although etcd lost nothing.** With 1+1 on four servers and no etcd, a keeper failed over twice by drafts, and two servers restarted.
  Another keeper, which reached only those two, then stored a stranded view. The drafts on the other servers contradict it, so keepers refuse the shard. Whether the command mends that is untested.
- **`ABurstOfInsertsWaitsForTheIndexToGrow`** fails with 2 of 150 seeds. In one, the keeper, whose turns take up to 100 ms, ends its second growth of the index only as the writes' 10 s run out.

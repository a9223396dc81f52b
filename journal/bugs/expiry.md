# Expired keys that were not freed

An independent test of the keeper found all three.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| `expiry-fills-the-keeper` | A keeper grew by gigabytes when large values expired. | It deleted 512 keys at once whatever their size, and each delete reads the whole record. | At most 8 MiB of records are being deleted, and the walk rests while 32 MiB wait. | Its script |
| `large-expired-values-stay` | On a slow link none of them was ever freed. | Those deletes shared the link until all had passed their deadline. | The same. | Its script |
| `expired-keys-outlive-a-keeper` | After a keeper's restart, expired keys kept their room, and puts were refused as full. | A new keeper knows only that something in a segment expires. Such segments are read at a slow pace, and every urgent walk of another one put that off. | Urgent walks no longer put it off, the longest overdue segment goes first, and the pace follows a segment's bytes. | The story `KeysOfAnEarlierKeeperExpireBesideAStreamOfOthers` |

**Cost.** Where keys keep expiring, a shard's keeper may read up to 16 MiB a second for them, beside the urgent walks.

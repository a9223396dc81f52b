# `renewals-overfill-a-full-cluster`, `expire-when-full`, `full-after-delete` and `full-too-early`

**Found by** an independent test of the client (the first), and an earlier independent test (the others).

| how it showed | cause | fix |
|---|---|---|
| Expires with request ids grew a full cluster to 180%, and deletes then failed. | An expire was exempt from the refusal, although each id grows the record. | The planner refuses by what a write does: a new key, a new value or a new id. |
| The gateway's `EXPIRE` was refused in a full cluster. | It came as an update, and only the expire call was exempt. | The same rule lets through any change of the expiry alone. |
| Puts were refused long after keys had been deleted. | Garbage counted against the quota until it had been cleaned. | Only live records count, and a full shard folds at once. Writers wait for cleaning instead. |
| Puts of 8 bytes were refused at 31% of `usable_bytes`, before any alert. | That figure was in bytes of records, and was compared with bytes of keys and values. | It is the live bytes at which puts would be refused, for data like the present. |

**Cost.** A full cluster refuses an expire that has a request id.

**Tests.** The story `DeletesMakeRoomAtOnce`, `Room.UsableBytesAreThoseAtWhichTheShardIsFull`, and the first three scripts.

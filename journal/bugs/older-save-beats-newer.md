# `older-save-beats-newer` and `unknown-put-outlives-next-write`

**Found by** an independent test of the bindings.

**How it showed.** After a second of packet loss, a put that had ended as unknown landed over the same client's next write. The next put was acknowledged and never written, or an erase said "absent" and the key then appeared.

**Cause.** The client forgot a logged record when its request reached its deadline. The kernel still sent the publish, and a replay could find the record too. The next write took that record for a rival's, or wrote nothing and left it standing.

**Fix.** The client remembers where each abandoned record was logged. Its next write of the key first reads that slot, and goes on only once the slot has left the record's base version, or a replay or rehash has passed.
Otherwise it publishes a record that changes nothing: a tombstone, or a copy of the value that keeps its version. Beyond 256 such keys, the client settles them in the background.

| option | verdict |
|---|---|
| Reset the socket | A replay publishes too. |
| Finish the abandoned write first | It would apply a write that timed out, perhaps an hour later. |
| Write the same value under a new version | Other clients' conditional writes would fail although nobody had changed the key. |

**Cost.** One more round trip for a key's first write after an unknown one, and four more if the record still stands. Other writes pay one look in an empty map.

**Tests.** The stories `AnAbandonedInsertIsFollowedByADelete` and `AnAbandonedDeleteIsFollowedByARefusal`, the mutant `forget_abandoned`, and both scripts. The checker now lets an unknown write apply only before its client's next answered write.

# WATCH of an absent key

**Problem.** Redis aborts an `EXEC` whose watched key was created and deleted again. Here a deleted key leaves nothing that names it,
so the gateway missed that unless the watching connection had met the key.

| option | verdict |
|---|---|
| The insert compares the sum of its buckets' versions with the one that `WATCH` saw | Not built. A hot neighbour aborts every try. A put and a delete that one client merges write nothing, and so leave the sum alone. |
| The same, but a full slot counts only by its fingerprint | Not built. It misses a neighbour that leaves its slot to the key and comes back. |
| **`WATCH` stores a mark: a ghost record, with a slot and a version** | Chosen. `EXEC` is the same conditional write as for a present key, and the insert protocol is unchanged. |

Ghosts were there already, for the request ids of deleted keys, so the format is unchanged too. The price is an insert for each such `WATCH`, and a
slot for 60 s if no write follows.

Beside the main job, at 310,000 operations a second on five cores, none of 24,620 transactions on absent keys aborted. Each was open for about 6 ms, and its
`WATCH` took 0.34 ms. What can abort one needlessly is the mark's expiry: once a minute, for a key that is watched again and again and never written.

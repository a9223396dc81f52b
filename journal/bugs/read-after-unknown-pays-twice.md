# `read-after-unknown-pays-twice`

**Found by** an independent test of the gateway.

**How it showed.** A standby stalled, and a `DECRBY` got `UNKNOWN`. The game read the key, as the manual advised, saw the old gold, and paid again. The first payment was then applied too.

**Cause.** A logged write can still be published after its deadline, and a get does not end that chance. Only the same library client's next write of the key does.

**Fix.** After an unknown write, its thread submits an update that changes nothing, until one is answered. All threads of the gateway hold back their commands on that key meanwhile. Turning only the same connection's next read into such an update would not cover a pool of connections.

**Cost.** While its shard takes no writes, that key cannot be read through that gateway either. A read through another gateway still settles nothing.

**Tests.** The script, and `Outcomes.AReadAfterAnUnknownWriteShowsWhatBecameOfIt`.

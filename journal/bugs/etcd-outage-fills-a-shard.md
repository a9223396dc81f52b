# `etcd-outage-fills-a-shard`

**Found by** a review of `capacity.md`.

**How it showed.** Four shards with one home took small keys while etcd was down. Their indexes filled that server, and puts were refused at 77 to 86% of the capacity.

**Cause.** Keepers spread the homes by raising `homes` in the spec, and each move needs a permit. Both need etcd.

**Fix.** While etcd is down, a shard that needs the room goes by the setting that it would have stored (`Spreader::homes_without_etcd`), and moves by drafts with no permit. A permit only keeps pauses apart.

The other half of the report was that nothing is cleaned while a retired copy waits for etcd to drop it. Drafts have done that since failovers stopped needing etcd, and the stories `OverwritesOutlastEtcdAfterAHomeIsLost` and `OverwritesOutlastEtcdAfterAStandbyIsLost` passed at once.

**Cost.** The pauses of such moves can overlap. A cluster at level 3 still waits for etcd, as it does for a failover.

**Tests.** The story `AGroupOfOneHomeFillsWhileEtcdIsDown`, which was seen to fail first, and its mutant `homes_wait_for_etcd`.

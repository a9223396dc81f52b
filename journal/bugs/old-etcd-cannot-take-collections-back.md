# `old-etcd-cannot-take-collections-back`

**Found by** an independent test of format 5, before it was released.

**How it showed.** After a power cut, etcd came back from a copy that was older than `tessera upgrade`. The restore stopped at the first collection, and asked for the upgrade. That was refused as "not whole", so every key stayed lost.

**Cause.** The upgrade wanted the cluster to serve, and one that awaits a restore does not. It needs only that each shard has its copies, so that it can end the pause.

**Fix.** It asks only for that. The cold start does not raise the level by itself, since it cannot know whether old programs are to come back.

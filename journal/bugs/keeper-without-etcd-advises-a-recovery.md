# `keeper-without-etcd-advises-a-recovery`

**Found by** seed 5100297 of the simulator's profile `changes`, on 0.3.0.

**How it showed.** Half of a 2+2 group died while the shard's keeper was cut off from etcd. That keeper logged that etcd had restarted, and advised `recover-etcd`. The operator ran it, it marked etcd as doubted because
servers were silent, and that kept the healthy keeper from failing over.

**Cause.** The keeper saw no run of etcd that could vote, and took that for a restart.

**Fix.** It gives that advice only while it is in touch with etcd. It already logs when it is not.

**Cost.** None.

**Test.** The story `HalfASmallGroupDiesBesideAKeeperWithoutEtcd`, which fails without the fix. There is no script.

# `keeper-out-of-descriptors`

**Found by** an independent test that replayed public reports and the code's assumptions about the kernel.

**How it showed.** Two keepers with `ulimit -n 1024` shared 48 shards on 20 servers, and one was killed. The other marked healthy servers down. Status called five shards
unreadable, and `accept-loss` then deleted 219 readable keys.

**Cause.** A shard's worker took 1.6 s of failed connections for the server's death, whatever the reason. The prober counted them too, at a quarter of the rate. And a
keeper took every shard that fell to it, however few descriptors it had.

**Fix.** A fault of this machine counts against no server. A keeper works out from its limit how many workers it can run, and starts no more. If that is less than
an even share, or a worker meets a shortage all the same, it yields to the other keepers and fails `/health`.

The same mistake was in [refusals by a firewall](keepers-that-are-cut-off.md).

**Cost.** A lone keeper with too low a limit leaves some shards unattended. A worker now waits for the prober's word on a refusal, which takes up to 10 ms more.

**Tests.** The stories `AKeeperRunsOutOfDescriptors` and `AFirewallRefusesOneKeeper`, and `tests/repros/keeper-out-of-descriptors.py`.

# `old-id-stops-a-failover-without-etcd`

**Found by** an independent test of the core.

**How it showed.** While etcd was down, a home's crash stopped its shard until etcd was back, if the log had a key with a request id over a minute old.

**Cause.** A replay notes such ids in the view. `may_be_drafted` listed the fields that a draft may change, and nobody had added that one.

**Fix.** It now lists the few that only etcd may change: the level, and what is lost or given up. So a field that is forgotten stops nothing. That also lets drafts change `restart_version` and `unreadable_logs`, which give nothing up.

**Cost.** None.

**Tests.** The script, and `AReplayMeetsAnOldIdWithoutEtcd`, which failed before the fix.

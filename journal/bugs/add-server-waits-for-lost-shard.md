# `add-server-waits-for-lost-shard`

**Found by** an independent test of the commands. `add-server` never returned while a shard's index was lost, which is when the runbook calls for it.

**Cause.** It waited for a new report on every shard, and a report is kept on the shard's home. A shard without a quorum also takes up no edit at all.

**Fix.** `confirmed` expects no report from a shard whose index or log is lost. While a shard lacks a quorum, the command returns once its edit is stored.

**Cost.** In that last case its success does not mean that the servers have joined.

**Tests.** The story `ServersAreAddedWhileAShardIsOut`, and the script.

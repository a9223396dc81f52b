# `backup-uses-freed-memory`

**Found by** seed 4011411 of the simulator.

**How it showed.** The run died of SIGSEGV.

**Cause.** `keep_ringing` returned when a shard was lost. That destroyed the tasks that rang at the other shards, while links still owed them replies.

**Fix.** It reports the loss and goes on.

**Cost.** None.

**Test.** The story `ABackupFindsAShardLostWhileItRingsAtAnother`.

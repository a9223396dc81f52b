# `failover-lets-everyone-past-a-cooldown`

**Found by** an independent test of the client libraries.

**How it showed.** Twelve games created one key with a life of 300 ms, if it was absent, while its home failed over. All succeeded.

**Cause.** A life counted from before its write waited for the shard, so it was over when the key was written.

**Fix.** A write counts it from its plan, which follows its READs, and a function is shown that time too. A transaction takes its one time after it has locked its anchor, and any other key whose step begins a life on a test of what the key holds.

**Cost.** Such a key is written three times, unless it is the anchor. A write that is held up after it has logged its record still loses that part of its life.

**Tests.** The story `ACooldownIsCreatedAfterALongWait`, which was seen to fail before the fix, and the script.

# add-server-waits-for-an-unheard-standby

**Found by.** A review of the fix for [accept-loss-takes-a-standby-that-answers](accept-loss-takes-a-standby-that-answers.md). No release had this bug.

**How it showed.** With a home dead and its standby `UNHEARD`, `add-server` said that it was waiting for the keepers to report until it timed out, although the server had joined.

**Cause.** A command waits for a new report from each shard, except from one whose index or log is lost. That shard no longer counted as lost, but could not report either.

**Fix.** No report is awaited from a shard that has more servers out than it can bear, and does not serve.

**Cost.** None that is known.

**Test.** The script, which fails without the fix.

# `refill-tears-trades-that-no-pass-saw`

**Found by** an independent test of the operator's commands.

**How it showed.** The archivers were down, a prefix was added, players traded, and two servers' blocks were lost. The refill left about 75 of 200 trades in part, and exited with 0. `archive --off` did the same, and so did a second loss after a refill.

**Cause.** A refill compares the files with the last batch whose changes have left the log. While no stream flows there are no passes, so folding never raised that number. Only a new keeper did.

**Fix.** Before the first fold that no pass has seen, the keeper raises the number on every copy above all batches so far. That replaces the new keeper's own rule.

**Cost.** That one fold waits for a round trip to the copies. A shard that has never streamed pays nothing.

**What is left.** After `archive --off`, a new keeper does not raise the number, and new copies do not get it. That matters only if nothing was folded in between, or once all the copies have been replaced.

**Tests.** The story `ATradeIsFoldedWhileNoStreamFlows` failed before the fix. The script has the bug's name.

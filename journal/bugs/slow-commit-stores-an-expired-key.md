# `slow-commit-stores-an-expired-key`

**Found by** an independent test of the fix for `commit-gives-one-life-two-ends`, which caused it.

**How it showed.** In a failover, a commit paid for a boost with a life of 400 ms and ended as applied. The boost never existed.

**Cause.** The life counted from before the attempt had waited.

**Fix.** A commit is refused once a quarter of its shortest new life has gone, and the transaction starts again. That happens at most twice, so that even a very short life can be given.

**Cost.** A transaction whose attempts take over a quarter of such a life makes three of them.

**Tests.** The story `ACommitIsHeldUpForLongerThanItsLife`, which fails with the mutant `commit_outlasts_its_life`, and the script.

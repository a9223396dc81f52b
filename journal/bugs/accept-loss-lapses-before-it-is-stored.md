# accept-loss-lapses-before-it-is-stored

**Found by.** A review of the fix for [accept-loss-takes-a-standby-that-answers-late](accept-loss-takes-a-standby-that-answers-late.md). No release had this bug.

**How it showed.** With half of a group silent, `accept-loss --timeout-s 6` failed at every try. With `--no-wait` it said that the loss was accepted, and nothing happened.

**Cause.** Every step waited 4 s for the silent servers, also those after the list, from which the time until the loss lapses is counted.

**Fix.** Only the look that makes the list waits so long.

**Cost.** The command takes one more look at the cluster.

**Test.** The script, which fails without the fix.

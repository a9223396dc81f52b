# `accept-loss-hangs-in-a-split`

**Found by** an independent test of the operator's commands.

**How it showed.** `accept-loss --yes` hung or failed, although the keys had been given up.

**Cause.** It looked up shards that were born while it waited in the list that it had made before, and read past that list's end. `scrub` did the same.

**Fix.** `accept-loss` judges a new shard by its listed ancestor, and `scrub` counts all its repairs.

**Cost.** None.

**Test.** The bug's script.

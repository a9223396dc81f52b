# `vouching-crashes-in-a-split`

**Found by** an independent test of the fix for `firewall-fakes-a-death`.

**How it showed.** While a split was pending, `accept-loss --yes --switched-off` crashed, and the shard went on waiting for its dead home.

**Cause.** It looked up every shard of the spec in the status, which lacks those that have yet to be born.

**Fix.** It goes through the shards of the status. That costs nothing.

**Test.** The bug's script.

# `slow-etcd-link-stops-a-small-group`

**Found by** an independent test of [the fix for an old etcd in a small group](etcd-old-copy-splits-a-small-group.md), which caused it.

**How it showed.** With etcd behind 10 Mbit/s, a 1+1 group in two racks with 16 shards was down for over 20 s after the loss of a rack.

**Cause.** Each commit that needed etcd's vote fetched 150 KB of metrics from every member, twice.

**Fix.** The metrics come compressed, and the check before a commit reuses the answer that the last announcement got within a second. The check after the commit, on which safety rests, always asks afresh.

**Test.** The bug's script.

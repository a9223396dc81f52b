# `deletes-fill-the-cluster` and `waves-of-keys-move-a-home`

**Found by** an independent test of the core. Neither needs a fault. The second stayed open. [capacity.md](../capacity.md) has since ended it.

**How it showed.** A cluster took puts at 856 MiB, and refused them all at 843 MiB after 900,000 deletes. In another, waves of keys moved homes to and fro, and 8 to 28 increments a minute ended as unknown.

**Cause.** Keepers use more homes while logs and indexes would take over a third of one. Deletes shrank the indexes, so the shards went back to one home, where they have less room. Nothing checked that.

**Fix.** A shrink is left out if it would lower the shard's quota, counted with the homes that the smaller index would have. That cluster now has 924 usable MiB after the deletes, where it had 834.

**Cost.** Such an index stays larger than its keys need. A size in between, which would keep the homes, is not looked for.

**What stayed open.** An index that grows past that third must move a home, and any move can hide the fate of a contended write that has no request id. With this fix and [the rarer shrinks](when-an-index-shrinks.md), the second script saw one to three moves in its minute, and 3 to 10 unknown outcomes.

**Tests.** The two scripts.

# `delete-of-a-lost-fate-fails-a-seed`

**Found by** seed 83001379 of the simulator, at `4c95e1e7`.

**How it showed.** An accepted loss took a transaction's anchor, so its other key answered "lost". A delete of that key ended as absent, and the checker found no order for that.

**Cause.** The fault was the simulator's. A delete of any lost key ends as absent. The simulator allowed that only in the shards that had accepted a loss, and this key was in another.

**Fix.** The simulator does not take such a delete as a read, if a lost intent was replaced while it ran. The product is unchanged.

**What would not do.** The delete could answer by the value under the intent. But where the intent adds or deletes the key, either answer would claim a fate that nobody knows.

**Test.** The seed passes on that commit with this change.

# `split-needs-a-second-index`

**Found by** seed 303 of the profile `changes`, at `4d3f6d0b`.

**How it showed.** With 20,000 keys announced, a split never ended. The keeper said once a minute that "its index cannot be resized: the servers that hold it are full".

**Cause.** Before a split, no part of the index may cross the middle. An index that one rehash can take was laid out afresh for that, so that no part is left short. But room is kept for the rehash of one part only, and the announcement had made this index half of its server.

**Fix.** After an attempt has failed, the keeper replaces only the part that crosses the middle, as it does in a large index.

**Test.** `ASplitFollowsAnAnnouncement`, with the mutant `split_needs_a_second_index`.

# `erase-counter-deletes-an-ordinary-key`

**Found by** a review.

**How it showed.** `erase_counter("player")` deleted the ordinary key `player#7`.

**Cause.** It removed every key with the name of a part, even one whose value is no part.

**Fix.** It leaves such a key alone.

**Cost.** None.

**Tests.** The story `ACounterIsErasedBesideAnotherKindOfKey`, which was seen to fail without the fix.

# `passing-loss-ends-a-commits-doubt`

**Found by** a review.

**How it showed.** A commit ended as unknown, and its anchor's servers were then paused. The same client's next transaction on one of its keys was refused. The servers returned, and the commit was applied.

**Cause.** The owner gave up its place in the client's order as soon as the anchor answered "lost".

**Fix.** It keeps that place until the anchor answers, or the loss has been accepted.

**Cost.** Until then, that client's transactions which share a key with it end as unavailable.

**Tests.** The story `AnUnknownCommitsAnchorIsLostForAWhile`, which was seen to fail without the fix.

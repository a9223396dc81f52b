# `stalled-archivers-get-no-cold-start`

**Found by** an independent test.

**How it showed.** Both archivers paused for 2 s. A later sync succeeded, but a power cut then needed an operator.

**Cause.** A stream that had held folding up stayed off the view's list for 5 s, and only that list tells a cold start that an archiver had kept up.

**Fix.** Such a stream is listed as a bridge as soon as it keeps up again or confirms syncs, and `saved` waits for that. See [the decision](../only-lost-keys.md).

**Test.** The script, and the story `ASyncWaitsUntilItsStreamIsListed`.

# `late-commit-outlives-an-expiry`

**Found by** a review.

**How it showed.** A commit ended as unknown, and lay in the network for seconds. A value that it had tested expired, a get showed another of its keys unchanged, and the commit then landed.

**Cause.** Intents make gets wait only if a tested value ends within 3 s of the deadline. A get that met an older intent fenced it only in the background.

**Fix.** A get now waits for the end of an intent that is over 3 s old.

**Cost.** One fence in that get. While either shard takes no writes, the get still reads past the intent, since gets must go on then.

**Tests.** The story `ACommitIsHeldUpPastAnExpiry`, which fails with the mutant `get_passes_old_intent`.

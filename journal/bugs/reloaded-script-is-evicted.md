# `reloaded-script-is-evicted`

**Found by** a review.

**How it showed.** A script that had just been loaded again could be the next to leave the cache.

**Cause.** Its age counted from its first loading.

**Fix.** Each loading and each use renews it.

**Cost.** None.

**Tests.** `CachedScripts.OneThatIsLoadedAgainIsNotTheNextToGo`.

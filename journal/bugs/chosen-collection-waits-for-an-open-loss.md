# chosen-collection-waits-for-an-open-loss

**Found by** an independent test of [the new copying of pages](../restores-copy-pages.md), before any release had it.

**How it showed.** While a loss was open, `restore --prefix` of archived lists with pages exited with 3 after 30 s.

**Cause.** The restore of chosen keys did not tell the copier of the loss, so that waited for a sync, although the archive stands still then.

**Fix.** It tells it, as the whole restore does.

**Tests.** The script of this name.

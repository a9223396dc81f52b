# restore-writes-pages-of-expired-keys

**Found by** an independent test of 0.5.0.

**How it showed.** A restore skipped expired lists, but wrote their pages, which filled the cluster for a day.

**Cause.** Only the head has the expiry, and pages were written as they came.

**Fix.** A restore into a cluster that serves [writes only the pages of the heads that it writes](../restores-copy-pages.md). While no key serves it still writes every page, since a part does not know the other parts' heads. It deletes those of the expired heads at its end. Until then they take the room that they had in the cluster that was backed up.

**Tests.** The script of this name, and `Pages.OfAnExpiredHeadAreGoneAfterARestore`.

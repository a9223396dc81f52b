# old-sweep-deletes-restored-pages

**Found by** an independent test of 0.5.0.

**How it showed.** A program deleted a list of 10 MB and was then seldom polled. The list was restored in two parts, and took a push. Twenty seconds later it answered "lost".

**Cause.** A sweep reads the head once, and may delete the level's pages at any later time. The restore named the same level again, and the part that found the head in place wrote its pages with no protection.

**Fix.** A restore [copies the pages to new levels](../restores-copy-pages.md).

**Tests.** The script of this name, `Copies.TakeNewIdsAndFreeTheFormerPages` and `Copies.OutlastADeleteAndItsSweep`.

# delete-between-parts-loses-a-list

**Found by** an independent test of 0.5.0.

**How it showed.** Twenty lists were deleted between the two parts of a restore with `--keep-existing`. Both parts exited with 0, and ten lists answered "lost". Parts that ran more than a day apart did the same.

**Cause.** Each part wrote the pages of its own shards, and judged by itself whether the key was to be restored.

**Fix.** The part that has a head [writes all its pages](../restores-copy-pages.md), from the files of every part.

**Tests.** The script of this name, and `PagesInParts.ComeBackWithThePartThatHasTheirHead`.

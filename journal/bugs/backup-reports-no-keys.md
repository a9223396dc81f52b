# backup-reports-no-keys

**Found by** an independent test of 0.5.0.

**How it showed.** Backups of 30 busy lists reported "about 0 keys".

**Cause.** The count was that of the bases' entries, less the pages of all passes.

**Fix.** The bases' count leaves hidden keys out.

**Tests.** The script of this name, and `PagesInParts.ComeBackWithThePartThatHasTheirHead`.

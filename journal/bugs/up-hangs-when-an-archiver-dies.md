# `up-hangs-when-an-archiver-dies`

**Found by** an independent test of the operator's tools.

**How it showed.** `tessera up --archive` waited without end for an archiver that had died.

**Cause.** That wait did not look at its processes, as the others do.

**Fix.** It does.

**Cost.** None.

**Test.** The script, which failed for its finder before the fix.

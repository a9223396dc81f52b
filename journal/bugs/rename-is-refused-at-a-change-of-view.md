# `rename-is-refused-at-a-change-of-view`

**Found by** an independent test of 0.5.0.

**How it showed.** In a cluster with no archive, a `RENAME` of a list of 1.2 MB sometimes got the final `ERR` for archived collections while a server paused.

**Cause.** A client whose view is behind takes every key to be possibly archived, and let the refusal stand on that. A long whole head that waited for a merge had the same flaw.

**Fix.** A refusal stands only by a view that is known. Otherwise the command runs again, and no page is copied meanwhile.

**Tests.** The story `ARenameMeetsAChangeOfView` with the mutant `late_view_passes_for_archived`, and the script.

# `scrub-shares-the-writers-file`

**Found by** a review of the archive.

**How it showed.** A file was superseded while a scrub fetched a batch for it. The repair created it again, with no head.
By reading, the repair's sync could also take the kernel's one report of a failed write from the writer, which would then confirm that batch. No test has a disk that fails so.

**Cause.** The repair went through the writer's descriptor, which creates the file if need be.

**Fix.** It opens the file for itself, and creates none (`FolderDisk::mend`). Linux reports a failed write to each open file. That costs nothing.

**Test.** `ArchiveFiles.ThatAreSupersededDuringTheirRepairStayRemoved`, which was seen to fail before the fix.

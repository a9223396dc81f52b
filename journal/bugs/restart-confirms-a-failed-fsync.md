# `restart-confirms-a-failed-fsync`

**Found by** trying the lead "failing fsyncs on a real file system", with ext4 on a loop device whose backing store had filled up.

**How it showed.** An order's `fdatasync` failed, and the archiver died before it had cut the order off its file. After a restart the order's sync ended OK. It was not on the disk when that was mounted afresh.

**Cause.** Linux marks the pages of a failed write as clean, keeps showing them, and tells no later descriptor of the error. The new process found a whole batch behind the file's head, synced the file, which wrote nothing, and confirmed the batch. A failure of the cut itself leaves the same. An archiver that lives and cuts was right.

**Fix.** It writes the batches behind the head again before that sync (`ShardFiles::rewrite_tail`), as it already did for its last line. Dropping the file from the cache first would be shorter, but the kernel takes that only as advice.

**Tests.** `ArchiveFiles.KeepABatchThatARestartConfirmsAfterItsSyncHasFailed`, and the script, which needs root.

# `backup-beats-a-prefix-added-in-a-loss`

**Found by** an independent test of the operator's tools.

**How it showed.** A prefix was added while one group's keys awaited their backup. A write of it was synced in the other group. After a power cut the backup's value came back.

**Cause.** The archive lacked the lost keys of that prefix, so restores took the prefix from the backup. Syncs did not know that.

**Fix.** No sync succeeds while `Spec::archives_a_part`. Letting the archive overwrite was rejected, because synced deletes would still be undone. Holding only the syncs of that prefix would miss transactions across two prefixes, and clients of 0.4.0.

**Cost.** All syncs wait from such a change until the loss has ended. `tessera archive` says so.

**Test.** The script, which was seen to fail before the fix. Its finder's version required the sync to succeed. It now requires the write to be there if the sync did.

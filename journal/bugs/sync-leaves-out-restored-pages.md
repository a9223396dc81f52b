# sync-leaves-out-restored-pages

**Found by** an independent test of 0.5.0.

**How it showed.** A list with pages was restored into an archived prefix while one keeper could not reach the archivers. A push to it was synced, and after a power cut the list answered "lost".

**Cause.** The restore synced nothing, and the sync of a key with a value asked only that key's shard.

**Fix.** A restore syncs between the pages and the head. The archive stands still while a loss is open, and a new prefix's bases end at different times, so the sync of a head with pages also waits for every shard.

**Tests.** The script of this name, `Copies.ReachTheArchiveBeforeTheirHead`, and the story `ASyncWaitsForThePages` with the mutant `sync_leaves_out_pages`. The script now lets the restore wait for the link, as long as the list stays absent. It also demands that no sync succeeds while the link is down.

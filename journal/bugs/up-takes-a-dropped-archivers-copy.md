# `up-takes-a-dropped-archivers-copy`

**Found by** an independent test of the operator's tools.

**How it showed.** One archiver of `tessera up` died and was unlisted. The other's copy of a later synced write was damaged. The next `up` exited with 0, and served the old value.

**Cause.** The fix of [up-refuses-its-sound-archive](up-refuses-its-sound-archive.md) assumed that what only one of the two copies has was never confirmed.

**Fix.** That exception is gone. `up` refuses as `restore` does, and takes the same `--allow-older`.

**Tried.** Counting a copy whose lines are damaged as whole failed `Sync.OutlastsAnUpThatWasCutShort`, because `up` then removed the older, readable archive before it refused.

**Cost.** After damage to the copy that is ahead, `up` needs that flag.

**Tests.** The script, which failed before the fix. `up-refuses-its-sound-archive` asked for the unsafe guess, and now requires the refusal, and success with the flag.

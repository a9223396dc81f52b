# A backup that spanned a restore lacked keys

**Found by** an independent test of the keeper.

**How it showed.** A backup or a scan was held up while keys were lost and restored. It then ended with success, and lacked 4 to 7% of the keys.

**Cause.** A restored key takes another slot than its lost one, perhaps behind the scan's cursor. The lost slot stops a scan, but it is emptied once the restore has finished. Only a rehash made a scan start a shard again.

**Fix.** The cursor counts settled losses beside rehashes. A keeper publishes the view that settles a loss before it empties any slot, and a page counts only if the home showed no later view than the client's behind its slots.

**Cost.** A scan that spans the end of such a restore reads one shard again. A page is read again if the view has changed meanwhile.

**Tests.** The script of this name, and the story `AScanIsHeldUpAcrossALossAndARestore` with the mutant `scan_ignores_restore`.

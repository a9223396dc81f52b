# `scrub-calls-a-lost-key-repaired`

**Found by** an independent test of the operator's commands.

**How it showed.** A key's slot was damaged on both copies. `tessera scrub` exited with 0 in three runs of four, although the key answered "lost".

**Cause.** The pass ended once it had asked for a new home. The replay that finds the key lost, and the count that status shows, came later.

**Fix.** A pass that was asked for ends only when its damaged slots have been replayed and counted.

**Cost.** Such a scrub takes as much longer as that move. While no server has room for the new home, the command waits, and that shard's routine scrubs wait with it. Alarms are still answered.

**Tests.** The story `AScrubFindsASlotWipedOnBothCopies` failed before the fix. The script has the bug's name.

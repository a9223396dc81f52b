# `scrub-passes-unchecked-slots`

**Found by** reading, and then shown in the simulator.

**How it showed.** A standby had just crashed, and a key's slot on the home was wiped. A scrub ended without a lost key, so `tessera scrub` would have exited with 0.

**Cause.** A scrub checks the home's slots against each complete standby. With none it checked nothing, and went on. Besides, it waited for the count of lost keys only if it had met the damage itself.

**Fix.** A request stands until a pass has checked every slot against a checkpoint. A pass that was asked for also waits for any pending count, which removes its own note of damaged slots.

**Cost.** After a failover, `tessera scrub` waits for the copy of the index.

**Tests.** The story `AScrubIsAskedForWhileNoStandbyIsComplete`, with the mutant `scrub_without_a_checkpoint`. `Jobs.AScrubThatWasAskedForEndsOnlyAfterAPendingCount` fails without the wait for the count. A story for that passed either way, because the count of a simulated index ends before the scrub does.

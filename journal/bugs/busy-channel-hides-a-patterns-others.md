# A busy channel hid a pattern's other channels

**Found by** an independent test of the fix of [`pattern-subscriber-misses-silently`](pattern-subscriber-misses-silently.md). Release 0.5.0 has it too. A client that also followed one busy channel by name got 0 of 320 messages of the others, and no error.

**Cause.** A follower reads its ring only while a listener sits there. One ring always had messages at hand, so each listen answered before it sat.

**Fix.** A pattern's listen that answers so has each idle follower look at its ring once.

**Tests.** The story `ABusyRingHidesNoOther` with its mutant, and the script.

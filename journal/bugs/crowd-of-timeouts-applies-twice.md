# crowd-of-timeouts-applies-twice

**Found by.** An independent test of the fixes. The fix of `ioredis-resend-applies-twice` caused it, and no release had it.

**How it showed.** 400 clients with 250 `INCR`s each timed out in one stall, and about 4,000 of their resends were applied twice.

**Cause.** The gateway kept 65,536 unanswered writes, and silently forgot the oldest.

**Fix.** It keeps one for each KiB of `--buffer-memory`, which is a million by default. If it must still forget some, it answers every write that must not be repeated with `UNKNOWN`, until their 5 s have passed.

**Cost.** They take up to a sixteenth of `--buffer-memory`, and past the limit innocent writes fail.

**Test.** `AbandonedTrails.OneThatHasNoRoomPutsEveryWriteInDoubtForItsTime` and `tests/repros/crowd-of-timeouts-applies-twice.py`.

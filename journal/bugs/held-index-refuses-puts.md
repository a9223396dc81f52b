# held-index-refuses-puts

**Found by.** An independent test of [the fix for `waves-of-keys-starve-a-backup`](when-an-index-shrinks.md), which caused it. No release has it.

**How it showed.** A half-full cluster had three waves of 900,000 keys. Once they were deleted, 712 to 788 of its 927 MiB were usable, a drain that fitted was refused, and about 6,000 steady puts were refused as full.

**Cause.** An index that stayed large for the next wave gave way only once its shard refused puts, however much room it took.

**Fix.** It gives way once a shrink would gain more than an eighth of the room that is left. That cluster now has 924 usable MiB after the waves. The finder's mend ended the hold in any shard
that was over half full and could gain a segment. It was not taken, since small waves could have starved the backups of such shards again, and it set no bound below half.

**Cost.** Waves that large resize the index each time, and so make scans start again, as in 0.3.0. A drain that barely fits can still be refused while an index stays large.

**Test.** `tests/repros/held-index-refuses-puts.py`. `Sizing.StaysLargeForWavesOnlyWhileTheRoomIsNotMissed` covers the end of the hold, but not the eighth.

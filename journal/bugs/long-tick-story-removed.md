# `long-tick-story-removed`

A review found that `InsertsTakeOneStepInEachLongTick` had been removed because it failed. It is back unchanged, as an expected failure of [slow-tick-puts-fail](slow-tick-puts-fail.md).

# `seeds-that-make-no-progress`

**Open.**

**Found by** the seeds 94000000 to 94059999 at `1b1f6bc5`. They replay only at that commit.

| seed | how it showed |
|---|---|
| 94024299, 94042430 | The cluster never became whole. |
| 94025719 | A commit ended as unknown where the simulator expects an answer. |
| 94034492 | The run was in a loop. |
| 94059992 | A loss was never settled. |

That commit also has [a use of freed memory in splits](bug-split-sends-freed-receipts.md), which explains a sixth seed and may explain some of these.

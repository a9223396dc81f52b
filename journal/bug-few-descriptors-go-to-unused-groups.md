# `few-descriptors-go-to-unused-groups`

This is **open**.

**Found by** a review of [the fix that has clients ask all groups](bug-no-keeper-fails-the-first-get.md), which caused it.

**How it shows.** With eight groups and a limit of 16 open files, 12 of 16 clients could not put their one key. The error names the cause. In 0.3.0 they all could.

**Cause.** The polls of groups that no request needs take descriptors, and give none up.

**Why it is not fixed.** No fix was tried. Those polls keep one group's wrong clocks from expiring keys, and a client whose keys are spread over the groups has always needed that many descriptors. [Sizing](../docs/sizing.md) states the need.

**Test.** The script, which is expected to fail.

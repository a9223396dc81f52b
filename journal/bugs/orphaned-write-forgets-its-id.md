# orphaned-write-forgets-its-id

**It has since been fixed**, as [life-of-a-request-id](../life-of-a-request-id.md) tells. What follows is from when it was open.

**It is open**, and its script is expected to fail. It shares a mechanism with [replayed-write-forgets-its-id](replayed-write-forgets-its-id.md), whose entry covers it too.

**Test.** `tests/repros/orphaned-write-forgets-its-id.py`.
It kills the home while the keepers are paused, so it runs a gateway, which [keeps the standby in view](unwatched-crash-waits.md). Without that the shard waited, and the script gave no verdict.

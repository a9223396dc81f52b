# many-logs-leave-no-room-after-m-losses

**It is open**, and its script is expected to fail. It shares a mechanism with [empty-cluster-is-full-after-m-losses](bug-empty-cluster-is-full-after-m-losses.md), whose entry covers it too.

**Test.** `tests/repros/many-logs-leave-no-room-after-m-losses.py`.

# many-logs-leave-no-room-after-m-losses

**It is fixed,** with the other bugs that [capacity.md](../capacity.md) describes. It shares a mechanism with [empty-cluster-is-full-after-m-losses](empty-cluster-is-full-after-m-losses.md), whose entry covers it too.

**Test.** `tests/repros/many-logs-leave-no-room-after-m-losses.py`.

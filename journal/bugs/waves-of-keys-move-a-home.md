# waves-of-keys-move-a-home

**It is fixed,** with the other bugs that [capacity.md](../capacity.md) describes. It shares a mechanism with [deletes-fill-the-cluster](deletes-fill-the-cluster.md), whose entry covers it too.

**Test.** `tests/repros/waves-of-keys-move-a-home.py`.

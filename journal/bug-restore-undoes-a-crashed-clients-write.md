# restore-undoes-a-crashed-clients-write

**It is open**, and its script is expected to fail. It shares a mechanism with [restore-goes-unnoticed](bug-restore-goes-unnoticed.md), whose entry covers it too.

**Test.** `tests/repros/restore-undoes-a-crashed-clients-write.py`.

# group-goes-back-with-no-keeper

**It is open**, and its script is expected to fail. It shares a mechanism with [restore-goes-unnoticed](bug-restore-goes-unnoticed.md), whose entry covers it too.

**Test.** `tests/repros/group-goes-back-with-no-keeper.py`.

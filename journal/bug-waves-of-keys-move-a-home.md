# waves-of-keys-move-a-home

**It is open**, and its script is expected to fail. It shares a mechanism with [deletes-fill-the-cluster](bug-deletes-fill-the-cluster.md), whose entry covers it too.

**Test.** `tests/repros/waves-of-keys-move-a-home.py`.

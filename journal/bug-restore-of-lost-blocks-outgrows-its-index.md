# restore-of-lost-blocks-outgrows-its-index

**It is open**, and its script is expected to fail. It shares a mechanism with [restore-outgrows-its-index](bug-restore-outgrows-its-index.md), whose entry covers it too.

**Test.** `tests/repros/restore-of-lost-blocks-outgrows-its-index.py`.

# restore-of-lost-blocks-outgrows-its-index

**It is fixed,** with the other bugs that [capacity.md](../capacity.md) describes. It shares a mechanism with [restore-outgrows-its-index](restore-outgrows-its-index.md), whose entry covers it too.

**Test.** `tests/repros/restore-of-lost-blocks-outgrows-its-index.py`.

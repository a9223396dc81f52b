# late-reader-refuses-the-next-job

**It is fixed.** It shares a mechanism with [stalled-client-applies-twice](stalled-client-applies-twice.md), whose entry covers it too.

**Test.** `tests/repros/late-reader-refuses-the-next-job.py`.

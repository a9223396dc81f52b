# slower-tick-inserts-reach-their-deadline

**It is open**, and its script is expected to fail. It shares a mechanism with [slow-tick-inserts-reach-their-deadline](bug-slow-tick-inserts-reach-their-deadline.md), whose entry covers it too.

**Test.** `tests/repros/slower-tick-inserts-reach-their-deadline.py`.

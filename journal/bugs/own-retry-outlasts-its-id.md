# own-retry-outlasts-its-id

**It is fixed.** It shares a mechanism with [replayed-write-forgets-its-id](replayed-write-forgets-its-id.md), whose entry covers it too.

**Test.** `tests/repros/own-retry-outlasts-its-id.py`.

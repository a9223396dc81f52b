# waves-of-keys-starve-a-backup

**It is fixed.** It shares a mechanism with [when-an-index-shrinks](when-an-index-shrinks.md), whose entry covers it too.

**Test.** `tests/repros/waves-of-keys-starve-a-backup.py`.

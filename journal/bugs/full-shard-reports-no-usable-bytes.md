# full-shard-reports-no-usable-bytes

**It is fixed.** It shares a mechanism with [tiny-records-overfill-small-servers](tiny-records-overfill-small-servers.md), whose entry covers it too.

**Test.** `tests/repros/full-shard-reports-no-usable-bytes.py`.

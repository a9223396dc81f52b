# gateway-small-bugs

**Found by.** A review.

**How it showed.** `GETEX` refused a repeated option that Valkey accepts. SIGHUP left a backup's partial file behind.

**Cause.** `GETEX` took only one option. Only SIGINT and SIGTERM were caught.

**Fix.** `GETEX` takes an option again, as `SET` does, and the last time counts. The programs share one handler for stop signals, which also takes
SIGHUP unless it is ignored.

**Cost.** None.

**Test.** `Commands.GetexTakesARepeatedOption`, and the test of signals in `tests/backup/cluster_test.cpp`.

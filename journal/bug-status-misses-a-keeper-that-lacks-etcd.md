# status-misses-a-keeper-that-lacks-etcd

**Found by.** An independent test of the warning for `keeper-that-lacks-a-member-of-etcd`.

**How it showed.** `status` and `ok-to-stop` gave no warning when only one keeper's file lacked a member of etcd, or when keepers lost their route to
a member after they had started. The loss of a rack with a member then stopped a small group.

**Cause.** `keepers_miss_members` looks at the members that any view has named, and not at those that each keeper reaches now.

**Fix.** None was tried. Each keeper could put the number that it reaches into its heartbeat.

**Cost.** None.

**Test.** `tests/repros/status-misses-a-keeper-that-lacks-etcd.py`, which is expected to fail.

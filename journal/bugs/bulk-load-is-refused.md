# bulk-load-is-refused

**Found by.** An independent test of the fixes. The fix of `pipelines-deadlock-on-buffers` caused it, and no release had it.

**How it showed.** Three `redis-cli --pipe` of 200 MB each, on a healthy cluster, had about 90,000 `SET`s refused within 12 s.

**Cause.** The gateway refused a backlog when it had not read from the socket for the timeout, even while it was running that backlog's commands.

**Fix.** The time counts only while unread replies keep every command from starting.

**Cost.** None.

**Test.** `Limits.ABacklogThatIsRunningIsNotRefused` and `tests/repros/bulk-load-is-refused.py`.

# fork-in-a-signal-handler-hangs

**Found by.** An independent test of the fix for `forked-child-hangs-in-open`, which caused it.

**How it showed.** With encrypted links, a program that forked in a signal handler hung.

**Cause.** The fork waited for the call of OpenSSL that its own handler had interrupted.

**Fix.** Such a fork waits for nothing.

**Cost.** None.

**Test.** `tests/repros/fork-in-a-signal-handler-hangs.py`.

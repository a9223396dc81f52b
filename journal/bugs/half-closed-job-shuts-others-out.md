# `half-closed-job-shuts-others-out`

**Found by** an independent test of the fix of [hasty-clients-mset-undoes-a-later-write](hasty-clients-mset-undoes-a-later-write.md), which caused it.

**How it showed.** A job pipelined increments of one key and closed its sending side. Others' reads of that key got `UNAVAILABLE` for as long as it ran.

**Cause.** Each of its writes held the key before the last had ended, and a read waited for all holds, even those that were made after it came.

**Fix.** A command waits only for holds from before its own turn. That costs nothing.

**Test.** The script.

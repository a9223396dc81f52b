# close-long-after-reading-refuses-a-write

**Found by.** A review of the attempt to fix [stalled-asyncio-client-applies-twice](stalled-asyncio-client-applies-twice.md). No release had this bug.

**How it showed.** A client read its reply after 7 s, and closed 4 s later. The next equal write got `UNKNOWN`.

**Cause.** A stalled client's orderly close counted as a timeout. Whether it had stalled was taken from the last look at its socket, and those are up to 10 s apart.

**Fix.** An orderly close no longer counts. [late-reader-is-refused-run-after-run](late-reader-is-refused-run-after-run.md) has the cost.

**What is left.** A client that closes with a reset at that point is [still taken for one that has timed out](hitch-before-a-reset-refuses-the-next-job.md).

**Test.** The script.

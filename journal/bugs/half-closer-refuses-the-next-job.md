# half-closer-refuses-the-next-job

**Found by.** A review of the attempt to fix [stalled-asyncio-client-applies-twice](stalled-asyncio-client-applies-twice.md). No release had this bug.

**How it showed.** A job streamed 300 credits, closed its sending side and read every reply. All 300 credits of the next job got `UNKNOWN`.

**Cause.** The job had not read for 100 ms, and had been sent every reply. So its half-close counted as a timeout.

**Fix.** An orderly close no longer counts. [late-reader-is-refused-run-after-run](late-reader-is-refused-run-after-run.md) has the cost.

**Test.** The script.

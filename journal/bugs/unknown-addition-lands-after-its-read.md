# unknown-addition-lands-after-its-read

**Found by.** An independent test of 0.5.0 on real processes.

**How it showed.** After an addition of 100 had ended as unknown, its client read the counter as 0 twice, added 1, and read 101.

**Cause.** The client keeps such an addition for its next write of the counter, and a read made no write.

**Fix.** A read first completes them, by adding 0, which a full cluster takes too. Python does the same for the interrupted additions that it keeps by itself.

**Tests.** `AReadCompletesAnAdditionInDoubt`. The script is `unknown-addition-lands-after-its-read`.

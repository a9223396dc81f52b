# python-cancelled-addition-lands-after-its-read

**Found by.** An independent test of [the fixes of request ids](../repeats.md), on real processes.

**How it showed.** `AsyncClient` read 100 after an addition of 5 had been cancelled, added 1, and read 106.

**Cause.** Python keeps such an addition by itself, and only its blocking client completed that before a read.

**Fix.** Every read hands it to the library, which completes it with its own.

**Tests.** `test_the_next_call_completes_a_cancelled_addition`. The script is `python-cancelled-addition-lands-after-its-read`.

# One crash stops large puts

**Found by** an independent test. It is open.

**How it showed.** At 2+1 on three servers of 1 GiB, only 10 to 16 of 40 values of 4 MiB were stored after a crash, in an empty cluster.

**Cause,** from reading. Extents are capped at a 256th of a server, so a narrow segment cannot hold the largest record. Such records stay in the log until they have filled it.

**Test.** The script, which is expected to fail.

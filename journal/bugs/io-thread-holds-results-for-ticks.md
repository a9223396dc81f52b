# io-thread-holds-results-for-ticks

**Found by.** An independent test of the fix for `io-thread-ignores-memory-limit`, which caused it.

**How it showed.** Behind 400 answers of 4 MiB, a game that polled 20 times a second heard of a put after 4.9 s, and a get missed its deadline.

**Cause.** Each tick drained the copies, and its next poll was empty before the I/O thread had made more.

**Fix.** A poll that would be empty while such answers wait gives the I/O thread up to 50 ms to copy some.

**Cost.** Such a poll can take 50 ms although it was told not to wait.

**Test.** `tests/repros/io-thread-holds-results-for-ticks.py`.

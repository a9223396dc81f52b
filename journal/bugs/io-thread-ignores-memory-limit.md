# io-thread-ignores-memory-limit

**Found by.** An independent test of the clients.

**How it showed.** With `io_thread` and `max_in_flight_mib` at 32, 400 gets of one 4 MiB key took the game to 1,614 MiB.

**Cause.** The I/O thread copied every answer for the caller at once, which also took it off the store's account.

**Fix.** It copies answers only while those that the caller has not polled take less than half of the limit. The others stay in the store, which
counts them.

**Cost.** One poll returns at most half of the limit, and one answer more.

**Test.** `Guest.TheIoThreadCopiesNoMoreAnswersThanItsLimitHolds` and `tests/repros/io-thread-ignores-memory-limit.py`.

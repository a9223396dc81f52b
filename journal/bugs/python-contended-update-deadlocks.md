# python-contended-update-deadlocks

**Found by.** An independent test of Python's `update`.

**How it showed.** An update whose function waited for another thread's call on the same client hung for ever, once it had met three conflicts.
`7f6d071` hangs too. A review added that a write made by such a function went through a second connection, and so had no order with the client's
earlier unknown writes.

**Cause.** While an update waited in line, its function ran under the lock by which threads took turns. The library is inside its callback at that
time, so the connection really is not free.

**Fix.** Each connection has its own lock, and the function holds none. Its reads go through a spare connection. Writes stay on the one connection:
the update answers its callback with KEEP, at once for the function's own write and after a while for another thread's call, and then starts again.

**What failed.** Sending every thread's reads through the spare connection caused `python-get-opens-another-client`.

**Cost.** `python-writing-update-starves`. Speed was not measured.

**Test.** `test_a_function_in_line_may_wait_for_the_client` and `tests/repros/python-contended-update-deadlocks.py`.

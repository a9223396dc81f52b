# `python-async-hangs-after-a-signal`

**Found by** an independent test of the Python package.

**How it showed.** After a SIGTERM handler had called `sys.exit`, an `AsyncClient`'s calls never ended.

**Cause.** Each poll asked for the next, so an exception inside one ended the chain. It could also strike before an operation had its event, or halfway through setting that.

**Fix.** While anything is in flight, a spare poll is due within 0.1 s. No `try` can do instead, since the exception may come before a poll's first line. An operation has its list of futures from its making, and waking them can be done twice.

**Cost.** At most 20 timers a second.

**Tests.** `test_asyncio_goes_on_wherever_a_handler_raises` in `python/tests/test_interruptions.py`, and the script.

# `python-transact-raises-on-torn-view`

**Found by** an independent test of the Python package.

**How it showed.** `Client.transact` raised what its function had raised on values that never existed together.

**Cause.** In line, a function that had raised was never run again, although the library had discarded that run.

**Fix.** Each run replaces the last one's exception.

**Cost.** None.

**Tests.** `test_an_exception_on_a_stale_view_does_not_count` in `python/tests/test_interruptions.py`, and the script.

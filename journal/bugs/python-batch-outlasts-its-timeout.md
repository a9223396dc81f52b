# python-batch-outlasts-its-timeout

**Found by.** An independent test of the client.

**How it showed.** A `multi_put` with a timeout of 0.5 s blocked for 15 s.

**Cause.** It is that of `blocking-call-outlasts-its-timeout`, in Python's own loop.

**Fix.** The same rule, in `python/tessera/_connection.py`.

**Cost.** None that was measured.

**Test.** `test_a_batch_that_is_held_back_ends_near_its_timeout`. `tests/repros/python-batch-outlasts-its-timeout.py` fails on `7f6d071` and passes
now.

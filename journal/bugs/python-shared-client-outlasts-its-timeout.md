# `python-shared-client-outlasts-its-timeout`

**Found by** an independent test of the Python package.

**How it showed.** The timeouts of threads that shared a `Client` added up while the servers stalled.

**Cause.** A call's time began only with its turn.

**Fix.** It begins with the call, and also ends the wait for the connection.

**Cost.** A call that cannot get its turn in time ends as unavailable.

**Tests.** `test_the_wait_for_a_shared_client_ends_at_the_deadline` in `python/tests/test_interruptions.py`, and the script.

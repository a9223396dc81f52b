# `python-transact-stores-a-dicts-keys`

**Found by** an independent test of the Python package.

**How it showed.** A function that returned a dict committed, and each key then held its own name.

**Cause.** Any sized iterable passed for the list of changes.

**Fix.** A mapping, a set and any kind of bytes raise `ValueError`, and nothing is written.

**Cost.** None.

**Tests.** `test_a_function_runs_once_for_a_request_id`, and the script.

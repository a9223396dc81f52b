# `python-refusal-overtakes-an-unknown-put`

**Found by** an independent test of the Python package, and a review.

**How it showed.** An unknown put was applied after the same `Client`'s next `update` of the key had been refused.

**Cause.** The function refused on a plain get, which settles no earlier write.

**Fix.** `update` and `transact` first make a write that never applies, on each key that has had an unknown write. A transaction counts as a write of all its keys.

**Cost.** One more request for each such key, for the rest of the client's life.

**Tests.** `test_a_function_runs_only_once_an_unknown_write_is_settled` in `python/tests/test_interruptions.py`, and the script.

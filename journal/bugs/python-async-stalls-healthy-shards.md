# `python-async-stalls-healthy-shards`

**Found by** an independent test of the Python package.

**How it showed.** While one group was paused, over 80% of the writes to the healthy one failed, and they outlasted their timeouts.

**Cause.** All writes that the library had refused stood in one queue, and only its head was tried or timed.

**Fix.** A refusal names its shard, the requests that one shard has refused stand aside, and each request leaves at its deadline (`python/tessera/_backlog.py`).

**Cost.** A poll makes up to two refused submits for each busy shard.

**Tests.** `test_a_key_that_is_refused_holds_up_no_other` in `python/tests/test_interruptions.py`, and the script.

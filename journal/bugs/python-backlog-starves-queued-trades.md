# `python-backlog-starves-queued-trades`

**Found by** an independent test of the fix for `python-async-stalls-healthy-shards`.

**How it showed.** Of 5,000 commits that shared a key, with 16 in flight, 60% to 79% timed out.

**Cause.** A key whose request only waited behind another counted as a refusal, so a round ended before it reached the one that could go.

**Fix.** Only requests that are first on all their keys are offered.

**Cost.** None.

**Tests.** `test_trades_that_wait_for_one_key_leave_no_poll_idle`, and the script.

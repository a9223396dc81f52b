# `python-interrupted-commit-lands-late`

**Found by** an independent test of the client libraries.

**How it showed.** A signal interrupted a blocking commit. It was applied during later calls, over the same client's acknowledged put. A commit whose asyncio task was cancelled did the same.

**Cause.** To its caller the write had ended as unknown. To the library it was still in flight, and a transaction has no order with other requests in flight.

**Fix.** Both clients keep the keys of such writes, and a later request on one of them waits until that write has ended.

**Cost.** Such a request can wait for up to the earlier write's timeout, though never past its own.

**Tests.** `test_an_interrupted_commit_precedes_the_next_write` and `test_a_cancelled_commit_precedes_the_next_write`, which were both seen to fail before the fix, and the script.

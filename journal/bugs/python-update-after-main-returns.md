# `python-update-after-main-returns`

**Found by** an independent test of the Python package.

**How it showed.** Once the main thread had returned, a polled update never ended, and each later call raised `RuntimeError`.

**Cause.** Functions ran on a `ThreadPoolExecutor`, which then refuses work.

**Fix.** They run on a plain thread. The exit closes every client that may still call a function.

**Cost.** None.

**Tests.** `test_functions_run_after_the_main_thread_has_returned` in `python/tests/test_interruptions.py`, and the script.

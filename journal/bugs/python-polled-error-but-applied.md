# `python-polled-error-but-applied`

**Found by** an independent test of the Python package.

**How it showed.** With a signal handler on the same `PolledClient`, a write raised "not applied" and was applied.

**Cause.** The client refused the handler's call, and that `Error` left the interrupted write as if it were its own.

**Fix.** A handler's operations wait for the next use of the client. All three clients also turn an `Error` that has come through foreign code into `OutcomeUnknown`, around the whole of a write. `Client` had done so only around its middle.

**Cost.** None.

**Tests.** Four tests run a handler at each step of a call in `python/tests/test_interruptions.py`, and the script.

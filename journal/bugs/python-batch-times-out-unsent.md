# python-batch-times-out-unsent

**Found by.** An independent test of the bindings.

**How it showed.** Beside eight busy threads, 636 of 14,000 puts on an idle cluster reached their deadline.

**Cause.** Every submit gave up the interpreter's lock and waited to get it back, and nothing was sent until all had been submitted.

**Fix.** A submit, which never blocks, keeps the lock, and a batch polls after each 1,024 submits.

**Cost.** None that was measured.

**Test.** `tests/repros/python-batch-times-out-unsent.py` fails on `7f6d071` and passes now.

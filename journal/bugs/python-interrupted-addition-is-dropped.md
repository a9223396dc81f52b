# `python-interrupted-addition-is-dropped`

**Found by** an independent test of the client libraries.

**How it showed.** A signal interrupted an addition while the home was down. The client's next addition succeeded, and the first was never counted.

**Cause.** To its caller it was unknown, and so not to be repeated. The library later ended it as not applied, of which nobody heard.

**Fix.** The connection keeps the amount, and the next addition to that counter carries it. An erase drops it. A signal that strikes before the submit cannot be covered, since it can come before the call's first step.

**Cost.** None.

**Tests.** `test_the_next_addition_completes_an_interrupted_one`, which was seen to fail before the fix, and the script.

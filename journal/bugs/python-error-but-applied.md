# python-error-but-applied

**Found by.** An independent test of the bindings.

**How it showed.** With a timer signal whose handler used the client, 31 increments raised "never applied" and were applied.

**Cause.** The handler's call was refused with an `Error`, which then left through the interrupted write as if it were that write's own.

**Fix.** A call from inside another runs on a second connection, so the handler's write is made, and a `close` there waits for the interrupted call.
Any `Error` that a handler raises through a write, from whichever client, becomes `OutcomeUnknown`.

**Cost.** A program whose handlers use the client has twice the connections.

**Test.** `test_a_signal_handler_may_use_and_close_the_client_that_it_interrupted` and
`test_a_signal_handlers_error_leaves_the_interrupted_write_unknown`. `tests/repros/python-error-but-applied.py` fails on `7f6d071` and passes now.

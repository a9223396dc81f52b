# python-busy-after-ctrl-c

**Found by.** An independent test of the bindings.

**How it showed.** After Ctrl-C had ended a `multi_put`, the next delete raised `BUSY` in 3 of 5 rounds.

**Cause.** `BUSY` was waited out only while requests of the same call were in flight.

**Fix.** It is waited out until the request's timeout, whoever's requests are ahead.

**Cost.** None that was measured.

**Test.** `tests/repros/python-busy-after-ctrl-c.py` fails on `7f6d071` and passes now.

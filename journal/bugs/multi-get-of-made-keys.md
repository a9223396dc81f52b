# multi-get-of-made-keys

**Found by.** An earlier independent test.

**How it showed.** 48 of 50 answers were another player's value.

**Cause.** `multi_get` kept views of strings that a range had made one at a time.

**Fix.** It copies the keys into one buffer.

**Cost.** One copy of the keys.

**Test.** `Guest.MultiGetTakesKeysThatAreMadeOneAtATime`. `tests/repros/multi-get-of-made-keys.py` fails on `7f6d071` and passes now.

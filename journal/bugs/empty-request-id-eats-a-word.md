# empty-request-id-eats-a-word

**Found by.** An independent test of the bindings.

**How it showed.** `--request-id=` with an empty variable took the next word, so a condition was dropped and another key was written.

**Cause.** CLI11 reads `--name=` as an option that still needs its value, and takes any next word for that.

**Fix.** Every command refuses `--name=`, and a value that is one of its own options, which an unquoted empty variable gives.

**Cost.** None that was measured.

**Test.** `Keys.AnOptionWithoutItsValueTakesNoOtherWord`. `tests/repros/empty-request-id-eats-a-word.py` fails on `7f6d071` and passes now.

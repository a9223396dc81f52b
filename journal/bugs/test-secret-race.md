# test-secret-race

**Found by.** CI.

**How it showed.** `SpinsForAsLongAsItIsTold` failed by chance.

**Cause.** It rewrote a secret file that an earlier server had not read yet.

**Fix.** Each server of that suite gets a file of its own.

**Cost.** None that was measured.

**Test.** The tests of `tests/memd/program_test.cpp`.

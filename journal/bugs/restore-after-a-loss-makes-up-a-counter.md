# The restore after a loss makes up a counter

**Found by** an independent test. It is open.

**How it showed.** Counters that had been 1,000, 2,000 and 500 became -500.

**Cause,** from reading. Only an overwrite treats a counter as a whole, so only its lost parts go back.

**Test.** The script, which is expected to fail.

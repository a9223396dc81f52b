# `clock-a-month-ahead-stops-status`

**Found by** an independent test of the fix for `stamp-from-the-future`.

**How it showed.** With one server's clock 25 to 49 days ahead, requests worked, but status said that the cluster did not serve.

**Cause.** Status took the sign of the server's lead, which a stamp keeps only modulo 2^32.

**Fix.** It takes the age of a stamp from the function that clients use.

**Cost.** None.

**Test.** The bug's script, and the story `AServersClockIsWeeksAhead`.

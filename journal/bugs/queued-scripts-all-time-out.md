# `queued-scripts-all-time-out`

**Found by** an independent test of the gateway.

**How it showed.** Of 480 scripts of 20 ms on one key, 40 ended OK and most as `UNKNOWN`. A `GET` of another key waited up to 8.8 s.

**Cause.** The library ran the functions of all the writes that waited for a key in one plan. No deadline was looked at meanwhile, and all had passed by its end.

**Fix.** A plan stops after the function that takes it past 100 ms. The later writes go back to the front of the key's queue, where they end as not applied if their deadlines pass. A limit on each connection's scripts would not help against many connections, or the library's other users.

**Cost.** Slow functions on one key take one more write for each 100 ms.

**Tests.** The script, and `SlowFunctions.ThoseOfOneKeyAreAnsweredAFewAtATimeAndInOrder`.

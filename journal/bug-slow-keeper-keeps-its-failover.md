# slow-keeper-keeps-its-failover

**Found by.** An independent test of the fix for `busy-keeper-yields-in-a-failover`, which caused it.

**How it showed.** A keeper's link fell to 10 Mbit/s, and a home died a second later. Requests waited for 15 to 24 s. Without that fix they waited for
about 3 s.

**Cause.** A keeper does not yield for lag while it has a failover, however slow that is. One on a lasting slow link takes shards again each minute,
so the window recurs.

**Fix.** None was tried. The earlier fix stays, because its bug needs only one crash, and this one needs a second fault within about 3 s.

**Cost.** None.

**Test.** `tests/repros/slow-keeper-keeps-its-failover.py`, which is expected to fail.

# two-clocks-step-under-a-polling-client

**It is fixed.** It shares a mechanism with [new-client-takes-one-groups-time](new-client-takes-one-groups-time.md), whose entry covers it too.

**Test.** `tests/repros/two-clocks-step-under-a-polling-client.py`.

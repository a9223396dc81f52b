# cut-off-client-shares-a-wrong-time

**It is open**, and its script is expected to fail. It shares a mechanism with [client-shares-a-groups-wrong-time](bug-client-shares-a-groups-wrong-time.md), whose entry covers it too.

**Test.** `tests/repros/cut-off-client-shares-a-wrong-time.py`.

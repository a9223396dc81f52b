# cut-off-client-shares-a-wrong-time

**It has since been fixed**, as [majority-time](../majority-time.md) tells. What follows is from when it was open.

**It is open**, and its script is expected to fail. It shares a mechanism with [client-shares-a-groups-wrong-time](client-shares-a-groups-wrong-time.md), whose entry covers it too.

**Test.** `tests/repros/cut-off-client-shares-a-wrong-time.py`.

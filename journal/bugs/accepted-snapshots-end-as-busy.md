# Accepted snapshots end as busy

**Found by** an independent test. It is open.

**How it showed.** With `max_in_flight_mib` at 8, 37 of 40 large snapshots that ran at once ended as busy in Python, and up to 12 in C++.

**Cause,** from reading. `Hoard::add` gives busy as a result, which only the gateway repeats.

**Test.** The script, which is expected to fail.

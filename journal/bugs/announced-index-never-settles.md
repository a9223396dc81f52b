# An announced index never settles

**Found by** an independent test. It is open.

**How it showed.** After `tune --keys`, in a cluster that was 1% full, indexes shrank 5 to 12 times in 30 s and grew again.

**Cause,** from reading. `awaited_keys` follows a noisy estimate, and the wish for a size has no hysteresis for it.

**Test.** The script, which is expected to fail.

# `late-writes-revive-an-expired-value`

**Found by** an independent test of the client.

**How it showed.** Two writes were held up for 400 ms. One stored a value that had expired after 100 ms, and the other then removed its expiry, so it stayed for good.

**Cause.** Writes, gets and scans judged a record's expiry by the time at which they had begun, although the record had been published much later.

**Fix.** They judge it by a time after the READ that showed its slot. That is safe because whoever finds a record expired reads or swaps the slot again before it answers. A write's *own* expiry is still judged by its start, since a write that stores nothing takes effect at its READ.

**Cost.** One more reading of the clock for a key that expires.

**Tests.** The story `AValueLandsAfterItsExpiry`, the mutant `expiry_at_begin`, and the script.

A life now begins once its write has tested the key, so the script's put with a life of 100 ms was no longer late, and the script raised a false alarm. It now names the time at which the value expires.

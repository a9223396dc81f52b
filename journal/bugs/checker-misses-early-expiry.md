# `checker-misses-early-expiry`

**Found by** a review.

**How it showed.** The checker of transactions passed histories with `transaction-sees-half-an-expiry`.

**Cause.** It let a value that has an expiry vanish at any time.

**Fix.** It learns each value's expiry from its writer's answer. The value may vanish only once some clock has reached that, and no transaction may find it gone beside one that ends earlier by more than the clocks differ.

A value whose writer got no answer may still vanish at any time.

After an accepted loss, the simulator excused all that transactions read from that shard, because of `commit-after-a-key-was-emptied`. A loss now counts as one unknown delete of each of its keys, as it does for single keys.

**Cost.** None.

**Tests.** `Serial.AValueExpiresNeitherEarlyNorAfterALaterOne`.

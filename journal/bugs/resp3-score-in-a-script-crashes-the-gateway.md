# A score in a RESP3 script crashed the gateway, or was misread

**Found by** two independent tests. It is also `resp3-script-misreads-scores`.

**Cause.** `push_reply` had no case for RESP3's double, and took any type that it did not know for an aggregate. A score became a length, so it read past the reply and popped more than it had pushed. Negative scores became `false`, and fractions an empty set.

**Fix.** A double becomes `{double = score}`, and an unknown type ends the script.

**Tests.** `Scripts.ScoresAreDoublesInResp3`, and both scripts.

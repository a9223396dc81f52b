# A cancelled save outlived the delete of its prefix

**Found by** an independent test, with no fault.

**Cause.** Later requests wait for a cancelled or interrupted write on their keys, but a delete by prefix and a scan were taken to have the one key that equals their prefix.

**Fix.** `share_a_key` gives a request by prefix every key that begins so, whichever of the two it is.

**Tests.** `test_a_delete_by_prefix_follows_cancelled_saves`, and the script.

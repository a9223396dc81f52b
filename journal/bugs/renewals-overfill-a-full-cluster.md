# `renewals-overfill-a-full-cluster` and `expire-when-full`

**Found by** an independent test of the client, and an earlier one.

**How it showed.** Expires with request ids grew a full cluster to 185% of its usable memory, until deletes failed. And the gateway's `EXPIRE` was refused in a full cluster.

**Cause.** A full cluster exempted writes by their operation. An expire passed although each id adds 16 bytes to the record, and the gateway's `EXPIRE` did not because it was an update.

**Fix.** The refusal goes by what the write would store. It refuses a new value, and a new request id on a key that keeps its value. A delete may still carry an id, which it can do only once for each value.

**Cost.** In a full cluster, a change of expiry works only without a request id.

**Tests.** `Plan.AFullClusterTakesANewRequestIdOnlyWithADelete`, and both scripts.

# `outage-stops-msets-of-healthy-keys`

**Found by** an independent test of the gateway.

**How it showed.** While one group was paused, clients kept trying an `MSET` of a healthy key and one of that group. An `MSET` of that healthy key and another got through 4 times in 12 s.

**Cause.** Since the fix of `mset-is-seen-in-part` those are transactions, and a doomed one keeps its turn on its keys until its deadline.

**Fix.** The [gets that weigh a write's values](del-of-large-values-never-ends.md) fail first, so no such transaction begins. One that is under way as the outage starts still keeps its turn.

**Cost.** None beyond those gets.

**Tests.** The script.

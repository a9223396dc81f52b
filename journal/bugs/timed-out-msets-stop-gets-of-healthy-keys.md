# `timed-out-msets-stop-gets-of-healthy-keys`

**Found by** an independent test of the gateway.

**How it showed.** While one group was silent, a client kept giving up on an `MSET` of one key in each group. Every `GET` of the healthy key failed.

**Cause.** That of [half-closed-job-shuts-others-out](half-closed-job-shuts-others-out.md). Besides, each `MSET` held the healthy key while it only waited for the other.

**Fix.** Such an `MSET` [gives way](unseen-close-undoes-a-later-write.md) after 250 ms, and is then refused.

**Cost.** A read can wait for that long.

**Tests.** `Abandoned.AnMsetThatIsStuckOnAnotherKeyGivesWayToARead`, and the script.

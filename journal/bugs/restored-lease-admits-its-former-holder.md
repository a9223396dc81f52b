# `restored-lease-admits-its-former-holder`

**Found by** an independent test.

**How it showed.** A loss took a lease's key, and the restore brought back the token of a former holder, whose saves were then applied.

**Cause.** A lapsed lease could be renewed as long as its key had that token.

**Fix.** One that had lapsed by the time of the last accepted loss must be acquired again.

**Test.** `Plan.ALeaseThatHadLapsedAtALossIsNotRenewed`, and the script.

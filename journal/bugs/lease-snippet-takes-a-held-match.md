# `lease-snippet-takes-a-held-match`

**Found by** an independent test of the client libraries.

**How it showed.** The manual's lines on leases overwrote another holder's match, and released her lease.

**Cause.** A refused request returned the holder's token, and the lines did not look at the status.

**Fix.** A refused request returns the token 0, which no renewal or release takes. The manual checks the status too.

**Cost.** None. A get of the key still shows the holder.

**Tests.** `Transactions.ARefusedLeaseRequestGivesNoToken`, and the script, which compiles and runs the manual's lines.

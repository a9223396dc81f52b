# `own-batch-revives-an-expired-value`

This is **open**.

**Found by** an independent test of the client.

**How it shows.** A client submits a put that expires at a given time, and then a write that removes the expiry. Both land after that time, and the value stays for good.

**Cause.** They share a plan, which judges its own values by the time at which the first began.

**Fix.** None yet. The plan should end behind a request whose value may have expired by the time of planning. The next plan judges the stored value by a fresh time.

**Tests.** The story `AValueIsPlannedAfterItsExpiryWithTheNextWrite` and the script, which are expected to fail.

# `own-batch-revives-an-expired-value`

**Found by** an independent test of the client.

**How it shows.** A client submits a put that expires at a given time, and then a write that removes the expiry. Both land after that time, and the value stays for good.

**Cause.** They share a plan, which judges its own values by the time at which the first began.

**Fix.** The plan now ends behind a request whose value may have expired by the time of planning. The next plan judges the stored value by a fresh time.

**What remains.** By reading, writes that are held up for that long after they were planned, or that are planned again while in doubt, still share their record.

**Cost.** The later requests take one more write.

**Tests.** The story `AValueIsPlannedAfterItsExpiryWithTheNextWrite`, which was seen to fail before, and the script.

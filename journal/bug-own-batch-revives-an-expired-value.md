# `own-batch-revives-an-expired-value`

**Found by** an independent test of the client.

**How it shows.** A client submits a put that expires at a given time, and then a write that removes the expiry. Both land after that time, and the value stays for good.

**Cause.** They share a plan, which judges its own values by the time at which the first began.

**Fix.** The plan now ends behind a request whose value may have expired by the time of planning, or that gives the key a new fixed time to expire at. The next plan judges the stored value by a fresh time.

**What remains.** The bug is still open for a life that ends between the planning and the publish: the plan's later writes see that value. By reading, the same holds for an update's expiry, and for any expiry in a plan that is made again while in doubt.

**Cost.** The later requests take one more write.

**Tests.** The story `AValueIsPlannedAfterItsExpiryWithTheNextWrite`, which was seen to fail before, and the script.
`ALifeEndsBetweenThePlanAndThePublishOfTheNextWrite` shows what remains, and is expected to fail.

# `own-batch-revives-an-expired-value`

**Found by** an independent test of the client.

**How it shows.** A client submits a put that expires at a given time, and then a write that removes the expiry. Both land after that time, and the value stays for good.

**Cause.** They share a plan, which judges its own values by the time at which the first began.

**Fix.** The plan ends behind a request that writes a value or a mark which may expire before the publish, whether by a fixed time, a life or an update's function. The next plan judges the stored value by a fresh time.
That holds also for a plan that is made again after later writes have hidden the first one's fate, unless it is a restore's.

A value that ends no sooner than the stored one needs no such end, unless it may be due already. Nobody is told of the stored value's expiry under the plan's claim, so the plan takes effect before that. Renewals of a busy key therefore still share one record.

A first fix covered only fixed times, and lives that had ended by the time of planning.

**Cost.** The requests behind one that gives a key an expiry, or shortens it, take one more write. A plain put still shares the record, since it does not see the value. It was not timed.

**Tests.** The script, the unit test `Plan.EndsBehindALifeThatMayRunOutBeforeThePublish`, and the stories `AValueIsPlannedAfterItsExpiryWithTheNextWrite`, `ALifeEndsBetweenThePlanAndThePublishOfTheNextWrite` and `ALifeEndsBeforeThePublishOfARepeatedPlan`. The second catches the mutant `plan_outlives_its_value`. The third and the unit test have not been seen to fail.

# `fixed-expiries-take-turns`

**Found by** an independent test of the client.

**How it showed.** A game that polls 30 times a second submitted 1,000 increments of one key, each with a later fixed expiry, an hour ahead. About 900 reached their deadline.

**Cause.** The first fix of [`own-batch-revives-an-expired-value`](own-batch-revives-an-expired-value.md) ended a plan behind every new fixed expiry, so each increment took a write of its own.

**Fix.** A plan ends only behind an expiry that is earlier than the stored value's, or that may be due.

**What remains.** By reading, writes that each shorten the key's life still take a write each.

**Cost.** None that is known.

**Test.** The script, and the unit test `Plan.EndsBehindALifeThatMayRunOutBeforeThePublish`.

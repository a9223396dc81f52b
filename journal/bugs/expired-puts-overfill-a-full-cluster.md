# Expired puts took room in a full cluster

**Found by** a review.

**How it showed.** From reading. A full cluster took any number of puts of new keys that had a request id and an expiry in the past, and each added a record.

**Cause.** Such a put leaves its key absent, so it passed for a delete. But its id must be remembered, in a record of its own.

**Fix.** A full cluster refuses a request id for a key that is absent. A delete of a key that is present still works, because its record replaces another.

**Test.** `Plan.AFullClusterTakesNoRequestIdWithAValueThatHasExpired`.

# `gateway-crash-leaves-half-an-mset`

**Found by** an independent test of 0.5.0.

**How it showed.** A killed gateway left half of an `MSET` of 1,000 keys in 13 of 24 crashes.

**Cause.** An `MSET` that no transaction could hold went key by key.

**Fix.** It is refused. See [the decision](../mset-at-one-instant.md).

**Tests.** `AtOneInstant.AnMsetGoesKeyByKeyOnlyIfTheGatewayIsUnordered`, and the script.

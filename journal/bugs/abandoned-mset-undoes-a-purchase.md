# `abandoned-mset-undoes-a-purchase`

**Found by** an independent test of 0.5.0.

**How it showed.** A gateway stalled within an `MSET` of 20,000 keys. Its client closed, and stored a purchase through another gateway, which the rest of the `MSET` overwrote.

**Cause.** An `MSET` that no transaction could hold went key by key.

**Fix.** It is refused. See [the decision](../mset-at-one-instant.md). A write that lies unread in a stalled gateway can [still land late](abandoned-write-passes-another-gateway.md), as on Redis.

**Tests.** `AtOneInstant.AnMsetGoesKeyByKeyOnlyIfTheGatewayIsUnordered`, and the script.

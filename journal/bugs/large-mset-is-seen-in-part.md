# `large-mset-is-seen-in-part`

**Found by** an independent test of 0.5.0.

**How it showed.** With 129 keys, about half of all pairs of confirmed `MSET`s left a mix of their values for good. So did a few with two keys, of which one was archived.

**Cause.** An `MSET` that no transaction could hold went key by key.

**Fix.** It is refused, unless the gateway is `--unordered`. See [the decision](../mset-at-one-instant.md).

**Tests.** `AtOneInstant.AnMsetGoesKeyByKeyOnlyIfTheGatewayIsUnordered`, and the script. The open script `large-mget-is-not-at-one-instant` has the half about `MGET`.

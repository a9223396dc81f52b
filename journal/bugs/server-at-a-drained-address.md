# `server-at-a-drained-address`

**Found by** a review.

**How it showed.** A live server that answered only at the address of a drained one counted as down.

**Cause.** No shard dialled such an address.

**Fix.** The attendant visits every address, so a survey asks it where a missing member has turned up.

**Cost.** None. The older rule `may_return_to` is still needed where the shard leaves a group that is not drained, so the mutant `forget_own_address` now has a story of that.

**Test.** The story `TheHomeAnswersOnlyAtADrainedServersAddress`, with the mutant `drained_addresses_stay_undialled`.

# `reader-of-an-expiring-key-starves`

**Found by** a draft of the story for [`scan-starves-beside-expiring-keys`](scan-starves-beside-expiring-keys.md).

**How it showed.** A writer put a key with a very short life again and again. A slower client's get or scan reached its deadline.

**Cause.** A reader may call a key expired only if its slot is unchanged once the horizon has been raised. This one had always changed, and the next value had expired too.

**Fix.** After its second miss, a reader sends a write that changes nothing but an expired value, and answers with what that found (`Resolver::read_in_turn`). A write gets its turn among the key's writers.

**Cost.** Such a read makes a write. At level 3, and in a transaction's unlocked reads, a reader goes on trying as before.

**Tests.** The stories `AGetMeetsAKeyThatKeepsExpiring` and `AScanMeetsAKeyThatKeepsExpiring`, with the mutant `reader_chases_expiries`.

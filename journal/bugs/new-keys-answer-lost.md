# `new-keys-answer-lost`

This is **open**.

**Found by** an independent test of the client.

**How it shows.** While more than `m` servers are gone, 15 of 200,000 keys that were never written answer "lost", and cannot be put.

**Cause.** A slot holds 15 bits of its key's hash. If a slot in the new key's buckets has the same bits and its record is unreadable, nothing that is left says whose it is.

**Why it is not fixed.** Answering "absent" would be wrong for the key that was lost, and an insert would put that key into two slots if the servers came back. More bits would make it rarer and never impossible, and the slot has none to spare.

No fix can remove it. The servers that are left have fewer bytes than the lost keys had, so two different sets of keys can leave the same bytes behind. A key that is in only one of them must answer "lost" after both.
The deed beside a slot has more bits of the hash, but it can only confirm a key: a slot may have no deed, or that of an earlier version.

**Tests.** The script, which is expected to fail.

# `new-group-unreachable`

**Found by** an earlier independent test. A new group died while it was still empty, and writes stopped on the shards that were bound for it.

**Cause.** A shard could place new segments only in the group that the spec named for it.

**Fix.** It goes on working in its home's group until the new one has enough servers up (`working_group`). That costs nothing.

**Tests.** The story `ANewGroupIsDeadBeforeItHoldsAnything`, and the script.

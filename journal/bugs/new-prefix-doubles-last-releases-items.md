# `new-prefix-doubles-last-releases-items`

**Found by** an independent test of the operator's tools.

**How it showed.** After an upgrade a prefix was added, and the power failed before the new base. The backup brought 50 sold swords back.

**Cause.** The old base's hash no longer matched the spec.

**Fix.** That of [last-releases-archive-doubles-sold-items](last-releases-archive-doubles-sold-items.md).

**Cost.** None beyond that.

**Test.** The script, which failed for its finder before the fix.

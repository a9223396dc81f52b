# `folded-chunks-count-as-damage`

**Found by** an independent test of the second fix for [`wide-damage-undoes-a-write`](wide-damage-undoes-a-write.md), which caused it.

**How it showed.** After an upgrade from 0.4.0, a failover raised `TesseraDamageRepaired`, although no byte had changed.

**Cause.** Each chunk that its fill brought back counted as a repair, also one that an older keeper had folded.

**Fix.** None counts, since nothing tells the two apart.

**Cost.** An entry that is damaged into another good one is mended with no alert.

**Tests.** The script.

# `size-gives-too-few-cores`

**Found by** a comparison with a group on separate machines.

**How it showed.** `tessera size` understated the servers' cores about fourfold, and overstated their traffic by 40%.

**Cause.** Its costs left out the servers' encryption, and the requests that a client merges.

**Fix.** It uses the costs that [Bulk loads](../bulk-loads.md) measured.

**Cost.** None.

**Test.** `Size.AgreesWithAGroupOnSeparateMachines`.

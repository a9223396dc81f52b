# A power cut in a split needed an operator

**Found by** the script of that name, which failed in 4 of 4 runs after the fix of [`two-crashes-roll-archived-keys-back`](two-crashes-roll-archived-keys-back.md).

**Cause.** That fix starts cold only if every view is marked as unproven. A child that has yet to serve has no keeper that could mark it.

**Fix.** Its parent's view speaks for it.

**Tests.** `ColdStart.DoesNotWaitForAChildThatHasYetToServe`, and the script.

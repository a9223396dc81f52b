# `archive-first-makes-lost-keys-absent`

**Found by** an independent test.

**How it showed.** With `--other-keys absent`, two servers died and the archive was restored ahead of the backup. Lost purses answered "absent" and took writes, which the backup then kept.

**Cause.** That choice let the archive alone end any loss.

**Fix.** It holds only for a cold start. See [the decision](../only-lost-keys.md).

**Test.** The script, and `RestorePlan.KeepsThoseRulesWhereOtherKeysAreAbsent`.

# `two-crashes-roll-archived-keys-back`

**Found by** an independent test.

**How it showed.** Two of six servers crashed. An archiver accepted the loss by itself, and a number went back by up to 91 confirmed increments.

**Cause.** A cold start asked only whether every index was lost, and by default two servers hold them all.

**Fix.** It also needs every view to be unproven, and no server to have run since before the archive's last line. See [the decision](../only-lost-keys.md).

**Test.** `ColdStart.NeedsEveryServerToHaveRestarted`, and the script.

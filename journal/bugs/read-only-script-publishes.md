# `read-only-script-publishes`

**Found by** an independent test of 0.5.0.

**How it showed.** `PUBLISH` worked in `EVAL_RO`, and under the flag `no-writes`. Redis refuses both.

**Cause.** The check asked only whether the command writes keys.

**Fix.** It refuses what publishes too.

**Tests.** `Scripts.AReadOnlyOneCannotPublish`, and the script.

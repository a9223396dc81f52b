# `tied-clocks-revive-expired-keys`

**Found by** an independent test of the fix of `one-wrong-machine-counts-twice`, which had caused it.

**How it showed.** With one of three servers down and another's clock two hours behind, a client beside the third read 5 of 5 keys that others had seen expire, and made them permanent.

**Cause.** In that tie the client went by the earlier clock. It therefore took the expiry horizon, which was over an hour ahead of that, for damage.

**Fix.** The horizon is judged by the later of the tied clocks.

**Tests.** The script.

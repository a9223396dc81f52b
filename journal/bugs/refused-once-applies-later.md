# `refused-once-applies-later`

**Found by** an independent test of 0.5.0.

**How it showed.** A repeat with `ONCE` got an `ERR` for the size of a key. After that key had been deleted, the first sending left its stalled gateway and took the gold.

**Cause.** Neither the gateway's limits nor the store's declined the request id.

**Fix.** Both do. See the [kinds of refusal](../kinds-of-refusal.md).

**Tests.** `EachLimit.ChangesNothingAndIsFinal`, and the script.

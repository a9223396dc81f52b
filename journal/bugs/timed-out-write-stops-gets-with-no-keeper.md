# `timed-out-write-stops-gets-with-no-keeper`

**Found by** an independent test of the gateway.

**How it showed.** With no keeper, one client timed out on a `SET`. Every `GET` of that key then failed until a keeper was back, although the `SET` had ended as not applied.

**Cause.** A write whose client had left was settled like an unknown one, by a further write, which needs a keeper.

**Fix.** It holds its key only until it ends, and is settled only if it ends as unknown.

**Cost.** None. A key whose write does end as unknown still waits for a keeper.

**Test.** The script, which failed before the fix.

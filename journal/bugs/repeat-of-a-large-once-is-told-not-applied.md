# `repeat-of-a-large-once-is-told-not-applied`

**Found by** an independent test of 0.5.0.

**How it showed.** An order of 4.5 MB was applied, and its repeat with the same id got "ERR not applied".

**Cause.** `Solo::weigh` counted the values that the first sending had stored, and refused before anybody had looked for the id.

**Fix.** A write with an id always goes to the store, and meets the limit only if it runs.

**Tests.** `LimitsOnCluster.ARepeatIsKnownThoughItsOwnValuesPutItPastALimit`, and the script.

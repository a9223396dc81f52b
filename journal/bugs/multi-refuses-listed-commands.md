# `multi-refuses-listed-commands`

**Found by** an independent test.

**How it showed.** `KEYS`, `SCAN`, `DBSIZE`, `INFO`, `SELECT` and `CLIENT` abort a `MULTI`, and the manual did not say so.

**Cause.** A transaction reads only the keys that it names, and may run more than once, so it can hold neither a walk nor a change of its connection.

**Fix.** The manual lists what a `MULTI` holds. The refusal stays: it is an error, and changes nothing.

**Tests.** The script.

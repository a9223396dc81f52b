# A restore tears a large collection's trades

**Found by** an independent test. It is open.

**How it showed.** Between 4 and 24 of 24 items were doubled, and not listed. The restore now asks for `--allow-torn`, but its list still lacks those keys.

**Cause,** from reading. A collection whose head survives but lacks a page goes back to the backup, and the list is made from heads alone.

**Test.** The script, which is expected to fail.

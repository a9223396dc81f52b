# `torn-check-slows-a-restore-tenfold`

**Found by** an independent test of the restore's fixes.

**How it showed.** A restore of 200,000 keys after a partial loss took 20 s in place of 2 s.

**Cause.** The search for lost keys made one blocking get for each key.

**Fix.** It sends a block's gets together.

**Test.** The script.

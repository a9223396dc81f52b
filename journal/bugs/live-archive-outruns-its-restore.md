# A live archive outruns its restore

**Found by** an independent test. It is open.

**How it showed.** After a partial loss, with applications still writing and a link of 80 Mbit/s, six of six restores failed.

**Cause,** from reading. Archivers remove superseded files that the restore is reading by name, and nothing pins them.

**Test.** The script, which is expected to fail.

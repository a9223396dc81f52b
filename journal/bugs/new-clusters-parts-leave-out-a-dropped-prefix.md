# `new-clusters-parts-leave-out-a-dropped-prefix`

**Found by** an independent test of the operator's tools.

**How it showed.** A backup's parts left a prefix to the archive, which no longer had it. `--finish` made all 50 of its keys absent.

**Cause.** A part did not record what it had left out, and `--finish` guessed.

**Fix.** Each part notes that in etcd, with the backup's time. `--finish` refuses until the archive or another run of the parts has covered it.

**Cost.** After a loss, a part needs etcd to answer if its configuration names one.

**Test.** The script, which was seen to fail before the fix.

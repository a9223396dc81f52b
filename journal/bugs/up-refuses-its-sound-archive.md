# `up-refuses-its-sound-archive`

**Found by** an independent test of the choice of a copy.

**How it showed.** `tessera up --archive` refused when the copy that was one unsynced write ahead was damaged, and named a flag that it lacks.

**Cause.** Since [`damaged-archive-end-looks-torn`](damaged-archive-end-looks-torn.md), a restore suspects that the sound disk may have gone back.

**Fix.** `up` has that flag. A first fix took the sound copy unasked, and caused [up-takes-a-dropped-archivers-copy](up-takes-a-dropped-archivers-copy.md).

**Cost.** None.

**Tests.** The script.

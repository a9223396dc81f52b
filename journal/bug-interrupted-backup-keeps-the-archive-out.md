# `interrupted-backup-keeps-the-archive-out`

**Found by** a review.

**How it showed.** etcd and a backup were older than the archive. The backup's restore was killed part way, or was of chosen keys. The archive's restore then kept those old values in place of synced ones.

**Cause.** It replaced keys only if a backup's restore had left a note, which a whole one did at its end, and one of chosen keys never.

**Fix.** A whole restore notes its start and its end, as each part now does. The archive's restore is refused in between if both would write the same keys. With no note, it replaces what it finds unless etcd lists all its prefixes.

A related lead was that a newer scan in parts gets no request ids before `--finish`. That cannot happen, because a scan's restore refuses `--part`.

**Cost.** Such a backup's restore must be completed first, or the archive's needs `--allow-torn`. `--finish` now also refuses if a whole restore has left out keys that the archive lacks. One gap stays: such a backup's restore that is still checking its file when the archive's begins is not noticed, and can bring back deleted keys or keep synced ones out.

**Test.** The script, with and without `--key`. Only the soak runs it.

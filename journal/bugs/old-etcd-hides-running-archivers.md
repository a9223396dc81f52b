# `old-etcd-hides-running-archivers`

**Found by** a review of `etcd-from-before-the-archive-keeps-it-out`.

**How it showed.** etcd and the backup were older than the archive. Although both archivers ran, the backup ended the loss, and 51 synced writes were undone.

**Cause.** An archiver that etcd did not list kept quiet.

**Fix.** When it finds that the cluster has lost everything and lists no archiver, it notes its copy in etcd, unless etcd knows that it was dropped. `may_have_an_archive` then keeps the loss open, as in a new cluster.

**Cost.** After an `archive --off` of 0.4.0, which left no note, an archiver that still runs makes the operator pass `--without-archive`.

**Test.** The script, which was seen to fail before the fix.

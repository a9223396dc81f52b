# `backup-keeps-the-archive-out`

**Found by** a review of restores.

**How it showed.** A backup that was restored into a new cluster wrote old values of archived keys, and ended the loss. The restore from the archive then skipped those keys.

**Cause.** A backup did not say which keys were archived.

**Fix.** It records the prefixes, and its restore leaves those keys to the archive.

**Cost.** Such a cluster needs both restores, or `--without-archive`.

**Test.** `Archive.FollowsAWholeBackupIntoAClusterThatWasCreatedForThem`.

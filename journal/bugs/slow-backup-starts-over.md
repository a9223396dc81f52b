# `slow-backup-starts-over`

**Found by** an independent test of backups.

**How it showed.** A backup of 300 MB into a pipe of 4 MB/s had written 900 MB without ending.

**Cause.** The shards queue behind one output. A keeper that got no answer for 10 s took the backup for gone and dropped its stream.

**Fix.** The backup rings again at each shard that it has not answered lately. The keeper keeps the stream while the bell rings, and goes on with it over a new connection. A longer patience would only have moved the limit.

**Cost.** A keeper may keep a dead backup's stream for 3 s more.

**Tests.** The script, and the story `ABackupIsSlowToAnswer` with its mutant.

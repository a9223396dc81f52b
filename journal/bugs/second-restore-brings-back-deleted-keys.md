# `second-restore-brings-back-deleted-keys`

**Found by** an independent test of the archive.

**How it showed.** After a cold start, the operator restored the archive again with `--keep-existing`. Of 1,139 keys that a game deleted meanwhile, 1,000 came back.

**Cause.** The restore kept to lost keys only if a loss was open. With none, it wrote every key that was absent.

**Fix.** It now refuses if no key awaits the archive, and the archive is the cluster's own or the cluster was created for a restore. A refusal was preferred to doing nothing with exit code 0, which would mislead an operator who has given keys up and wants them back.

**Cost.** That operator needs `--at`. A cluster that was created without `--for-restore` cannot tell a second restore of another cluster's archive from the first.

**Tests.** The script.

# `up-takes-an-earlier-clusters-archive`

**Found by** a review.

**How it showed.** A user ran `create --for-restore` in the folder of `up`, and archived the new cluster. The next `up --archive` brought back the earlier cluster's keys, and so lost synced writes.

**Cause.** `up` follows a link to the cluster that it made itself.

**Fix.** It refuses if its archivers have a later line of another cluster, unless it has `--allow-older`. It does not take that one instead, because the archivers may also serve an unrelated cluster.

**Test.** The script, which runs in CI.

# `repeated-removal-never-succeeds`

**Found by** an independent test of the operator's tools.

**How it showed.** `remove-server` gave up waiting, the keepers finished the removal, and every later try exited with 2. So nothing told the operator that the server could be stopped.

**Cause.** The cluster forgets a server that has left, and the command took it for a mistyped address.

**Fix.** The command notes each member whose removal it is asked for in etcd. An address that is no member and has such a note counts as removed. Success for any unknown address would have been simpler, but a typing error would then say that a server in use can be stopped.

**Cost.** One small key of etcd for each address. After `recover-etcd` from an empty etcd, the repeat of an earlier removal exits with 2.

**Tests.** The story `ADrainFollowsAnUndoThatTheKeeperHasNotActedOn`, whose new steps failed before the fix, and the script.

# `marked-mount-point-loses-synced-writes`

**Found by** an independent test.

**How it showed.** Both archivers had run on bare mount points, and came back with their old disks. The cold start refused, but the manual's restore exited with 0 and lacked 50 of 100 synced orders.

**Cause.** Only the cold start compared the copies with the streams that the views list.

**Fix.** After a loss of every key the restore asks `has_kept_up()` too, and needs `--allow-older` if a view lists a stream that no copy has. It does not ask if etcd and the archive have different prefixes, since two scripts with an old copy of etcd were then refused. An old etcd with the same prefixes and other streams looks like old disks, and needs the flag.

**Test.** The script.

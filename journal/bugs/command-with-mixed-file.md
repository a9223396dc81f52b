# `command-with-mixed-file` and `wrong-etcd-prefix`

**Found by** a replay of another system's public report.

**How it showed.** Two clusters shared an etcd, and a copy of one's file lacked its `etcd_prefix`. Commands with that file changed the other cluster, and `accept-loss` deleted a quarter of its keys.

**Cause.** A command read its status from the file's servers and edited the spec under the file's prefix, and never compared the two.

**Fix.** Every edit goes through `Operator::read`, which asks the file's servers for their cluster id and refuses unless most of those that name one name etcd's. A keeper with such a file exits with 2.
`recover-etcd` refuses a prefix in which the cluster's running keepers do not appear.

**Cost.** A command makes one more round of connections.

**Tests.** `Admin.CommandsAndKeepersRefuseAFileThatMixesTwoClusters`, and both scripts in `tests/repros`.

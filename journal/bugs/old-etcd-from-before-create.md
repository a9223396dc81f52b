# old-etcd-from-before-create

**Found by.** An independent test of the operator's tools.

**How it showed.** etcd was put back to a copy from before the cluster had been created again on the same servers. The keepers left the live cluster
for the dead one, puts stopped when the logs were full, and `recover-etcd` refused.

**Cause.** A keeper took any spec with another cluster id for a new cluster, and `recover-etcd` took it for a neighbour.

**Fix.** Both now ask that spec's servers. A cluster is created only on empty servers, so if most belong to this cluster and none to the other, the
other has ended. A running keeper then treats etcd as empty, and `recover-etcd` erases the dead cluster's spec and views. A keeper that starts
meanwhile still exits, as for a file that mixes two clusters.

**Cost.** A keeper waits up to a second before it follows a new cluster.

**Test.** The story `EtcdGoesBackToTheClusterBefore`, and the script.

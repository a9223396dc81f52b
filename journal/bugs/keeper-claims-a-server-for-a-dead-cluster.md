# `keeper-claims-a-server-for-a-dead-cluster`

**Found by** an independent test of the keeper.

**How it showed.** etcd was put back to a copy from before `create`, and a server and a keeper restarted. `recover-etcd` then refused, and puts stopped once the logs were full.

**Cause.** A keeper that starts on such an etcd finds that its servers belong to another cluster, and exits. It made that check beside its work, and so could first claim the empty server for the dead cluster.
[The recovery](old-etcd-from-before-create.md) erases a cluster only if no server belongs to it.

**Fix.** A keeper asks its servers before it follows its first spec, also if etcd answers only later.

**What was considered.** Letting the recovery overlook one such server. It could then erase a neighbour that has lost most of its addresses, and the server would still have to be restarted.

**Cost.** A keeper begins one round trip later, or after `silence_ms` if too few of its servers answer to decide.

**Test.** The script.

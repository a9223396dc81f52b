# No way back after a power cut

An independent test of the commands found all of these.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `power-cut-one-stays-dark` | Five of six servers came back empty, and no command brought the cluster back. | Keepers waited for `accept-loss` before they went on without the sixth, and `accept-loss` waited for a view on some server. | A keeper goes on by itself when no voter has its memory and empty servers have replaced a quorum. The rest are too few to serve a client. |
| `long-dead-server-blocks-power-cut-recovery` | The same, for a server that had died long before. | Every server of the spec was a witness. | Only [voters](../quorum-of-voters.md) are, and a server that is down loses its vote. |
| `create-after-power-cut` | etcd was lost too, a keeper lived, and `create` refused the empty servers. | The keeper wrote the header of the cluster that it remembered to each of them. | `claim_server` asks etcd for the spec after it has found a server empty. A shard's first view is committed only beside its spec: without that, the script showed the keeper leaving views of the old cluster in etcd, which blocked the new one. `create` also clears the mark of doubt that such a keeper leaves. |
| `recover-etcd-without-a-group` | etcd was lost with one group, and the other never had a keeper again. | `recover-etcd` gave up on a shard that no server knew. | It stores a stranded view for it, so its keys answer "lost" until `accept-loss`. |
| `old-etcd-after-power-cut-strands-clients` | With an old copy of etcd, clients that had kept running never worked again. | The new views counted on from the copy's revision, and a client takes only a higher one. | A shard that is given up begins [a new era](cut-off-server-undoes-restore.md), whose revisions come from the clock. |
| `old-etcd-after-power-cut-blocks-keepers` | The same for keepers that had kept running. | A keeper refused a view that was older than the one it remembered. | The voters decide, and the keeper's memory only takes away etcd's vote in a small group. |
| `old-etcd-after-power-cut-repeats-versions` | One version named two values, and stale conditional writes were applied. | A new index began at a number that the view counted up. | Each slot of a new index starts at a random version of 46 bits. |

**Options that were dropped.** Letting `accept-loss` go by etcd alone would have left clients with "the cluster is down" in place of "lost". Raising the revision in `recover-etcd` is not enough, because
with every server empty nobody can tell that etcd is old, and nobody runs it. A keeper's last reading of etcd is too old to claim a server by, since a silent etcd takes 4 s to notice.

**Cost.** Joining an empty server takes one read of etcd.

**Tests.** The stories of `tests/sim/admin/power_cut_stories.cpp`, and each bug's script in `tests/repros`.

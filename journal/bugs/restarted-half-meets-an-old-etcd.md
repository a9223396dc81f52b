# restarted-half-meets-an-old-etcd

**Found by.** A review of the fix for `stale-survivor-of-a-power-cut`.

**How it showed.** At 2+2 on four servers, both standbys were paused and a key was overwritten. The other two servers restarted, etcd came back from
an old copy, and a get gave the old value, with no command run.

**Cause.** A keeper asked etcd for proof only if the servers that had forgotten were a quorum by themselves. Half of a small group is one together
with etcd.

**Fix.** `rests_on_etcd` counts every voter that is not present, and etcd's votes with them. That is safe because any later view was announced to a
quorum: either one of its servers is present and contradicts the view, or they are all out, and then most of the named processes of etcd must still
have this very view. The mark is lasting, so a keeper sets it only once it has a quorum, and once half of the named processes disown the view or 10 s
have passed. Otherwise an election in etcd could set it. An unproven shard answers "unavailable", since no more than `m` servers may be gone.

**Cost.** A small group needs `recover-etcd --keep-survivors` after a power cut in the rack that has most of etcd, even if etcd has lost nothing. So
does one whose keepers cannot read etcd's `/metrics`, after half of it has restarted. The surviving half cannot tell that from the bug, since it hears
the same in both. A crash that leaves most of etcd running fails over as before, and gets need no keeper.

**Test.** `VotersModel.NoOldViewServesOnceThoseThatKnewBetterAreLost` ends every history of up to three commits with an old etcd and every mix of
restarted, given-up and silent servers. It finds the old value under the former rule, and none under this one. The stories
`TheHalfThatWentOnRestartsAndEtcdGoesBack`, `HalfOfASmallGroupRestarts` and `HalfOfASmallGroupRestartsWithEtcd`, and the script.
`small-group-restarts-a-rack-and-etcds-leader` shows that an election in etcd calls for no operator.

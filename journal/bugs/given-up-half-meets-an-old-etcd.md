# given-up-half-meets-an-old-etcd

**Found by.** A review. It is what was left of `stale-survivor-of-a-power-cut`.

**How it showed.** Two servers fell behind, the others died for good, and etcd came back from an old copy. After `accept-loss --switched-off` or
`recover-etcd --force`, a get gave the old value.

**Cause.** The word that servers are dead was taken as the word that they had never gone on alone.

**Fix.** Voters that are given up count like those that have restarted, so the view needs etcd's proof. `--force` now says only that servers are dead,
and `recover-etcd` asks etcd for the same proof as a keeper. `accept-loss` ends with exit code 1 if a shard turns out to be unproven, and keeps its
keys.

**What failed.** Never using such copies would lose data that is promised to survive: when one of two racks burns down with most of etcd, the other
has everything, and looks just the same. Only the operator can know, so `--keep-survivors` says it, and nothing else does.

**Cost.** One more flag in that recovery.

**Test.** The script, the model, and the stories `ThoseThatWentOnAreGivenUpAndEtcdGoesBack` and `ARecoveryIsForcedPastTheHalfThatWentOn`.

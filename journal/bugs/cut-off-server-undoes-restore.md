# `cut-off-server-undoes-restore`, `old-etcd-after-a-move` and `old-etcd-after-a-drained-group`

**Found by** an independent test of [the fixes for power cuts](power-cuts.md).

**How it showed.** Five of six servers lost power, the sixth was paused, and etcd came back from an old copy. After `accept-loss` and a restore the sixth woke. The keepers asked for `recover-etcd`, which
stored that server's view, and every key was gone.

**Cause.** The first fix raised only the revision. The epoch, the term and the generation counted on from the old copy, and views are ranked by epoch.

**Fix.** A shard that is given up begins a new era. Its number comes from the clock, is the high part of the revision, and ranks before the epoch. The term and the generation jump too. Raising the epoch
itself was dropped, because records hold only 18 bits of it, and cleaning is slower beyond those.

**The other two.** The first fix also jumped too early, as soon as a keeper found its voters empty. With an old etcd, a shard that has moved away from servers which have since restarted looks just like that. Clients
preferred its stranded view to the true one, and half the keys answered "lost", even after `recover-etcd`. Now only `accept-loss` leads to a jump. A keeper whose voters have forgotten also asks every server of the
spec and of its configuration file for a later spec than etcd has, and calls for a recovery if one shows it. Commands ask the same of their file's servers before each edit.

If every server that etcd and the keepers' files know has been emptied, the keepers still see a power cut and report the keys as lost. Nothing that they can reach says otherwise.

**Cost.** Giving up a shard takes one more commit. Clients that knew a later view than etcd get "unavailable", and not "lost", until the loss is accepted.

**Tests.** The stories `AServerReturnsWithAViewThatEtcdHasForgotten` and `AnOldEtcdKnowsOnlyServersThatAShardHasLeft`, and each bug's script in `tests/repros`.

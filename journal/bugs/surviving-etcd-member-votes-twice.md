# `surviving-etcd-member-votes-twice`

**Found by** an independent test of [the fix for an old etcd in a small group](etcd-old-copy-splits-a-small-group.md).

**How it showed.** A split left half of a 2+2 group with one of etcd's three members, and the other half went on. A second member was restored from its files beside the first, and a key was created on both sides.

**Cause.** Any one named process could cast etcd's vote. But a member that was cut off has never heard of the later commits, and needs no restart to follow a restored one.

**Fix.** The vote takes most of the named processes, so two rival views would have to be in one process. A view names just those that answered when one was last new. A process is known by its member's id as well as its
start time, since members may start in the same hundredth of a second.

**Cost.** etcd loses its vote when most of its members restart between two looks of a keeper, and not only when all do.

**Tests.** `Election.EtcdsVoteTakesMostOfTheRunsThatAreNamed`, and the bug's script.

# A group of at most `2m` servers did not fail over

[Every group now has its own votes](../votes-of-a-small-group.md), in place of the fix below.

**Found by** a review of [the quorum of voters](../quorum-of-voters.md), before its release.

**How it showed.** `create` refused 2+2 on four servers, which 0.1.0 accepts, and 1+1 in two racks stopped when it lost the rack with the home.

**Cause.** A view needed a majority of the servers, and `m` losses leave none in such a group.

**Fix.** There etcd holds the votes that are missing to `2m+1`. A keeper does not count them while etcd is marked as doubted, while it remembers a later view than
etcd has, or for a stranded shard. It then needs `m+1` servers, which meet every quorum, so servers that were given up cannot serve a client either.

An old copy of etcd could then cast those votes a second time, which is [a bug of its own](etcd-old-copy-splits-a-small-group.md). Refusing the shape closed that, but left users of 0.1.0 with no way to
upgrade on their machines.

**Tests.** `Election.ASmallGroupOutlastsItsLossesUnlessEtcdIsDoubtedOrTheShardIsStranded`, and the stories `HalfOfAGroupOf2mDiesWithItsKeeper` and
`AKeeperOfAGroupOf2mRemembersWhatEtcdHasForgotten`. Random runs draw such groups.

# `far-etcd-member-has-no-vote` and `removed-etcd-member-keeps-its-vote`

**Found by** an independent test of [the fix that made etcd's vote a majority of its processes](surviving-etcd-member-votes-twice.md), which caused both.

**How they showed.** A 1+1 group in two racks said whole, and stopped for good when a rack died with one member of etcd. In the first a third member was far away, and in the second members had been removed.

**Cause.** The view named the wrong processes. One that answered 500 ms after the quickest was never named, and one that had been removed stayed named.

**Fix.** Only a keeper's first look leaves late members out, and all later reads wait as long as any call. Keepers also count etcd's members, and name them afresh when a view names more.

**Cost.** With a silent member, a commit that changes the named processes and needs their vote waits 4 s.

**Tests.** Both scripts, and `Election.EtcdsVoteTakesMostOfTheRunsThatAreNamed`.

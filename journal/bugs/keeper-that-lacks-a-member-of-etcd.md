# keeper-that-lacks-a-member-of-etcd

**Found by.** An independent test of the fix for an old etcd in a small group, which caused it.

**How it showed.** The keepers' files named two of etcd's three members. A 1+1 group stopped when a rack died with one of those two.

**Cause.** Views named two processes, and one of them is not most.

**Fix.** The same as for [`etcd-behind-one-address-loses-its-vote`](etcd-behind-one-address-loses-its-vote.md).

**Cost.** None.

**Test.** `Etcd.FindsTheMembersThatTheFileLacks`, and the script.

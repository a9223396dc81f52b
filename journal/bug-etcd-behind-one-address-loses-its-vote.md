# `etcd-behind-one-address-loses-its-vote`

It is open.

**Found by** an independent test of [the fix for an old etcd in a small group](bug-etcd-old-copy-splits-a-small-group.md), which caused it.

**How it shows.** Three members of etcd are reached by one floating address. A 1+1 group in two racks stops when a rack dies together with the member behind that address, until `recover-etcd --force`.

**Cause.** Keepers see one member at a time, so a view names only that one, and its successor looks like a restored etcd.

**What was considered.** The successor's start time shows that it is no restored process. But one such member [proves nothing](bug-surviving-etcd-member-votes-twice.md), and the others are out of reach. So the wait
stays, since the split history that the fix prevents is worse. `status` and `ok-to-stop` now say beforehand that the file lacks members.

`keeper-that-lacks-a-member-of-etcd` is the same with keepers whose files name two of three members. There `recover-etcd --force` helps only once they have been restarted with all three, since it names processes
that they cannot see. `status` flags that too, when more members answer it than any view names.

**Tests.** `Etcd.NoticesThatTheFileLacksMembers`. Both bugs' scripts are expected to fail.

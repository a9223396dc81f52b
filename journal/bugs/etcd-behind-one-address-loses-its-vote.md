# `etcd-behind-one-address-loses-its-vote`

**Found by** an independent test of [the fix for an old etcd in a small group](etcd-old-copy-splits-a-small-group.md), which caused it.

**How it showed.** Three members of etcd were reached by one floating address. A 1+1 group in two racks stopped when a rack died together with the member behind that address, until `recover-etcd --force`.

**Cause.** Keepers saw one member at a time, so a view named only that one, and its successor looked like a restored etcd. One member [proves nothing](surviving-etcd-member-votes-twice.md).

**Fix.** If the file has fewer addresses than etcd has members, keepers and commands also ask each member at the URL that it advertises. An answer counts only if it has that member's id. Safety is unchanged, since the
vote still takes most of the named processes, at whatever address they answer. Where those URLs cannot be reached, [status says so](status-misses-a-keeper-that-lacks-etcd.md).

**Cost.** One more request to etcd when a command starts.

**Tests.** `Etcd.FindsTheMembersThatTheFileLacks`, and the script.

# `backed-up-replies-pass-the-servers-memory`

**Found by** an independent test of the system's limits.

**How it showed.** When 600 clients each got a value of 2 MB, four of six servers took 140 to 244 MiB beside their regions, of the 65 that they ask of a cgroup.

**Cause.** Each connection with a full socket kept its replies in the session, the encryption and the kernel, and nothing bounded their sum.

**Fix.** [One sum of all that](../backed-up-replies.md) shortens the turns.

**Tests.** The script, and `Overhead.HoldsWhileManyPeersLeaveTheirRepliesUnread`, which counts the sockets too.

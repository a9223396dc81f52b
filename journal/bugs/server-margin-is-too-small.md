# `server-margin-is-too-small`

**Found by** a load of 1,800 clients.

**How it showed.** A server took 32 of the 34 MiB for which it checks its cgroup, which also counts its sockets and its code.

**Cause.** The margin did not allow for so many connections.

**Fix.** It is 64 MiB, and 0.4% of the region.

**Cost.** A server whose cgroup allows less refuses to start, and says what it needs.

**Test.** `Overhead.LeavesHalfForTheKernelWithAFleetConnected`.

# `slow-clock-believes-a-snapshot`

This is **open** only on virtual machines that report no restores. [A server whose hypervisor reports the restore ends itself](../restores-are-reported.md). The second attempt below will not be finished, since it slows every open and closes only this one of three such bugs.

**Found by** an independent test of the core.

**How it shows.** A group goes back to a snapshot of 6 s ago, with its clocks, while no keeper runs. A new client whose clock is just as far behind reads an old value.

**Cause.** A client believes its first reading of a stamp if that is new by both its own clock and the server's (`remote/attendance.cpp`). Only a stamp that is seen to rise proves that a keeper is there.

**What was tried.** A client waited, as it opened, until it had seen a stamp rise. That adds up to 500 ms to each open, and so to each command. It also refuses a client that opens just after the last keeper has stopped, and 8 of 153 sampled stories failed.
By reasoning, it does not help a client that goes back together with its machine. It was not kept. A keeper that stamps at a client's request would avoid the wait, but not the refusal.

No fix can do without a wait for a keeper, because the client reads just what one would have read that opened at the instant of the snapshot. So this can be fixed, at that price. A beat that rides on the keepers' probes could cut the wait to 160 ms, and has not been tried.

**A second attempt** passed the script and the library's tests, but was not run through the others, and so is not kept yet. It is in the history as `3aacc96a`, `3d5bc110` and `4b229843`. An independent test of it saw opens take 45 to 65 ms in place of 3 to 20, and 105 to 250 ms beside keepers of 0.4.0. A client that opened just after the last keeper's death read nothing until one returned.

- A client believes a server only once it has seen its stamp or its progress count rise on one connection. It asks for that again if its own wall clock has lost time while it looked away.
- The worker whose turn it is raises the counts every 50 ms, so an open waits about that long.
- A new keeper stamps nothing before it has read etcd's counts.

It also stops a new client from believing a restore of half a second. About 25 stories open a client just after they stop the keeper, and pass once the stage replays the last stamp for each new client.
Asking for a rise on every new connection would stop the gets of a writer that was cut in a pause in which the last keeper died. Other groups' clocks prove nothing, since they can go back too.

**The promise that a fix must break.** docs/promises.md says that with every keeper down, a client that makes a request each second goes on with its gets and scans, and that all else waits only after about 3 s. Take two clients:

- One opens just after the last keeper has died. By that promise its gets are answered.
- The other opens on a snapshot of that same instant, with a clock that is as far behind. By the promise about snapshots, its gets are not.

They read the same bytes and the same times, so no rule of the client can keep both promises. The second attempt keeps the one about snapshots, and the first client then reads nothing until a keeper returns.
Only etcd can tell the two apart. Clients do not use it, and one that asked it would still break the first promise while etcd is down too.

The wrong answer is the worse of the two, but it needs a restore and a client's clock that is wrong by the same time. The refusal needs only the loss of the keepers. The second attempt has not been run through all the tests, and is not applied.

**Tests.** The script has no report, and is expected to fail. With one, its get was seen to be refused. `restored-server-ends` tests the report.

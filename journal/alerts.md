# Which failures the alerts can see

**Problem.** Every way in which a get or a put can fail should page within a minute. Going through the statuses that a request can end with showed four ways that did not.

| failure | why nothing paged | options | chosen |
|---|---|---|---|
| A client has a wrong secret. | Nothing counted it. | Count at the client, or at the server. | The server, which needs no help from the application. It counts only peers that send the protocol's magic number, so that a port scan pages nobody. |
| A server is saturated under a CPU quota, or behind a full link. | The rule divided CPU time by the number of threads, which such a server never reaches. | Measure the time that threads do not sleep, or the keepers' round trip. | The round trip, over its own best of 6 hours. It is the lateness to which clients react, whatever the cause, and costs the server nothing. |
| A record is damaged beyond repair. | The reader's call began a scrub of the whole shard at 40 MB/s, which takes ten minutes for 25 GB. | A counter of calls in the keeper's report, or the segment's id in the call. | The id. It also brings the repair forward, and the keeper still reports only what it has seen itself. |
| One client's machine is cut off. | The cluster is well. | An HTTP endpoint in the library, or two counters that the application exports. | The counters. A library should open no port in a game server. |

The rules about rates used `rate(...[30s])`. At the manual's scrape interval of 15 s that window can hold a single sample, which gives no value and starts the rule's wait again. They now use `irate(...[1m])`.

**The cgroup check** was run on a real cgroup of version 1, with a limit of 512 MiB on its parent. A server of 479 MiB was refused, and one of 478 MiB took all its pages and peaked at 480 MiB.
Version 2 was checked only against the kernel's documentation, which showed that `memory.high` stalls a process too, so that now counts.

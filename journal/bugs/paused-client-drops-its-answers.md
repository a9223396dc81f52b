# `paused-client-drops-its-answers`, `slow-update-closes-connections` and `small-poll-hears-nothing`

**Found by** an independent test of the client.

**How it showed.** With every server healthy, increments ended as unknown: 7 in 10 pauses of the client, 83 of 1,200 beside an update function of 1.2 s, and 15 of 32 in a loop that polled one result at a time.

**Cause.** The timer that gives a connection up as silent ran while the answer lay unread in the socket. An interrupted `epoll_pwait2`, a long turn, and polls that had results to hand out each ran the timers without reading.

**Fix.** A link reads its socket before it declares silence. An interrupted wait looks once more without waiting, and a poll reads the sockets whenever they have not been read for a millisecond.

**Cost.** At most one more system call each millisecond while a caller works through its results.

**Tests.** `Host.IsNotTakenForSilentByAPeerThatWasBusy`, and the three scripts.

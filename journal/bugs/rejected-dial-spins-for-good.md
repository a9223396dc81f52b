# `rejected-dial-spins-for-good`

**Found by** an independent test of the client, which also gave the fix. 0.3.0 has it too.

**How it showed.** A gateway's host rejected its packets to one server for half a second. The idle gateway still used a whole core 15 s later.

**Cause.** If the machine itself rejects a SYN with ICMP, Linux queues the error on the socket and goes on dialling. Nothing emptied that queue, so epoll reported the socket at every turn.

**Fix.** When epoll reports an error, the stream turns `IP_RECVERR` off, which empties the queue. That leaves the socket's own error for the next read or send to report.

**Cost.** One system call for each error.

**Test.** The script.

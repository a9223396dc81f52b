# `late-once-applies-twice`

**Found by** an independent test of 0.5.0.

**How it showed.** A `ONCE` waited for 15 minutes behind a `BLPOP`, or in a frozen gateway, while its client went on sending `PING`s. It then applied a second time, since the key had forgotten its id.

**Cause.** The command was dated by the connection's latest byte.

**Fix.** `Arrivals` notes every 10 s how much the socket has received. A command with an id runs only if it starts behind such a note of the last minute. That saves a system call for each `ONCE`, and costs a few every 10 s for each connection. A first fix made notes only of an empty socket, so it could refuse a steady import after a minute. `steady-once-stream-is-refused` showed that once, and not in five more runs. A full one now counts too while its bytes flow. Bytes that wait in the client, or in a proxy, cannot be dated at all.

**Tests.** `Arrivals.*`, and both scripts, of which this bug's takes 16 minutes.

# A socket from systemd had none of the gateway's options

**Found by** an independent test. It is also `passed-socket-delays-pipelines`.

**How it showed.** A worker whose machine had gone still waited in `BLPOP` after 75 s, and took the next job. A small pipeline took 44 ms, against 0.7.

**Cause.** Connections inherit keepalive and `TCP_NODELAY` from their listener, and only a listener that the gateway made itself had them.

**Fix.** Each connection from a passed listener gets the options as it is accepted. Setting them on the listener would miss those that arrived before the gateway started, which is what socket activation is for.

**Tests.** `EventLoop.AConnectionThatWaitedAtAPassedListenerGetsItsOptions`, and both scripts.

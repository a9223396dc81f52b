# silent-group-delays-a-gateway

**Found by.** An independent test, which saw a gateway take 8.5 s to listen.

**How it showed.** While one group was silent, a gateway took a second for each of its threads to start: 17 s with 16. Release 0.3.0 did the same.

**Cause.** A client that opens waits up to a second for the clocks of the other groups, and the gateway opened its threads' clients one after another.

**Fix.** Each client opens on a thread of its own. The next begins when the last has opened, or after 100 ms.

**Cost.** None is left. At first [a slow pipe could have two readers](slow-pipe-stops-a-gateway.md). With a pipe, the clients now open one after another, as they did.

**Test.** The script.

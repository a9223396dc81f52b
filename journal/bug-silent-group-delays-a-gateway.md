# silent-group-delays-a-gateway

**Found by.** An independent test, which saw a gateway take 8.5 s to listen.

**How it showed.** While one group was silent, a gateway took a second for each of its threads to start: 17 s with 16. Release 0.3.0 did the same.

**Cause.** A client that opens waits up to a second for the clocks of the other groups, and the gateway opened its threads' clients one after another.

**Fix.** Each client opens on a thread of its own. The next begins when the last has opened, or after 100 ms. They do not all begin at once, because the configuration may come through a pipe,
which has to be read in turns.

**Cost.** A pipe that takes over 100 ms to hand the file over can now have two readers, and the gateway then fails to start. One thread, or a plain file, avoids that.

**Test.** The script.

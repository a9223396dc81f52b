# closed-connection-writes-on

**Found by.** An independent test of the client.

**How it showed.** A client timed out on a long pipeline, closed it, and set newer values on another connection. The old pipeline ran on for up to 30
s and replaced them.

**Cause.** The gateway started every command that it had buffered, also after it had learnt that the client was gone.

**Fix.** A broken connection finishes the command that has begun, and starts no other. A full close and a half close look alike, so at the end of the
input the gateway starts nothing until the client's machine has acknowledged a reply. A closed socket answers that reply with a reset. If no reply is
on its way, one command starts. A client that had waited 100 ms before its input ended has the rest refused outright.

**What failed.** The first fix took a client for gone if it had waited 100 ms before the end of its input. That ran the whole pipeline of a client
that closed sooner. Trusting an acknowledgement in every case then caused `resend-through-proxy-applies-twice`.

**Cost.** A client that sends several commands and closes without reading gets at most the first of them run, where Redis runs all. A half close waits
once for an acknowledgement.

**Test.** `Closing.AClosedConnectionFinishesItsCommandAndStartsNoOther` and `tests/repros/closed-connection-writes-on.py`.

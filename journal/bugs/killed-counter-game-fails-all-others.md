# killed-counter-game-fails-all-others

**Found by.** An independent test of the fixes. Release 0.1.0 remembers no writes, and so does not have it.

**How it showed.** A client whose connection was never idle, and whose only write was one `INCR`, was killed. Other clients' equal `INCR`s then got
`UNKNOWN` for 5 s, and were not applied.

**Cause.** The gateway takes the connection's whole life for one pipeline that may be sent again. All its writes were equal, so each claim offered the
next, whoever made it.

**Fix.** An answered write comes again only with its whole pipeline. So the 33rd is offered only to a connection that sends the same 256 bytes from
that write on. A resend that has sent fewer so far is held until it has. One that pauses for 100 ms there is no resend, and cannot come to that place
in another before it has sent 32 more writes.

**What failed.** Forgetting the answered writes would apply a long pipeline of equal writes twice. Comparing the bytes at the first write would hold
every lone equal write for 100 ms.

**Cost.** For those 5 s, a client that sends that write alone waits 100 ms once in 32 writes. One that pipelines the very same bytes cannot be told
from a resend, and is refused as before.

**Test.** `EqualWrites.*`, `AbandonedTrails.OnlyTheSameInputGetsPastAGate` and `tests/repros/killed-counter-game-fails-all-others.py`, in which about
35 writes now fail, and not 2,000. Those are [still open](killed-client-fails-equal-writes.md).

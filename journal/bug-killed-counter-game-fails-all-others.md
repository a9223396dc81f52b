# killed-counter-game-fails-all-others

**It is open.**

**Found by.** An independent test of the fixes. Release 0.1.0 remembers no writes, and so does not have it.

**How it shows.** A client whose connection was never idle, and whose only write was one `INCR`, is killed. Other clients' equal `INCR`s then get `UNKNOWN` for up to 5 s, and are not applied. No answer is wrong.

**Cause.** The gateway takes the connection's whole life for one pipeline that may be sent again. All its writes are equal, so each claim offers the next.

**Why the guard stays.** Forgetting the answered writes would apply twice a long pipeline of equal writes that is sent again whole, which is worse. Letting only pipelined writes claim them was considered, and would do that
to a client that sends each command in a packet of its own.

**Test.** `tests/repros/killed-counter-game-fails-all-others.py`, which is expected to fail.

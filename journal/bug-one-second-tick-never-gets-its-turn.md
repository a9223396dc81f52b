# A client that polls once a second cannot write a busy key

**Found by** a tester of the fix for `slow-tick-never-gets-its-turn`. **It is open.**

**How it shows.** Another client increments a key 60 times a second. All 3 increments of a client that polls once a second reach their deadline. At one poll in 700 ms, one took 9.8 s.

**Cause.** A writer states its round trip in the priority word, in 8 bits of milliseconds, and the others wait eight times that. So they wait 2 s at most, and this writer needs longer from asking to publishing.

**Why it stays.** The others cannot tell a slow writer from a dead one. A wait long enough for this client would let one that dies hold the key for most of their deadline (`dead-writer-holds-a-key`).
`docs/api.md` now gives a least rate of polling for such keys. `io_thread` avoids the limit.

**Tests.** `tests/repros/one-second-tick-never-gets-its-turn.py`, an expected failure.

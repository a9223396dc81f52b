# `AsyncClient` dropped a cancelled addition

**Found by** an independent test, with one paused server.

**Cause.** A cancelled addition is unknown, and the manual says that the client's next one completes it. If the library then ended it as not applied, nobody heard. Only the blocking client carried such an amount over.

**Fix.** `Connection.submit` adds what is owed for all three clients, and the pump notes what a cancelled addition leaves.

**Tests.** `test_the_next_addition_completes_a_cancelled_one`, and the script.

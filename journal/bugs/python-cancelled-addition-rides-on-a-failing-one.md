# A cancelled addition rides on a failing one

**Found by** an independent test. It is open.

**How it showed.** A counter had 1,100 and not 1,105 after a later addition had succeeded.

**Cause,** from reading. `Connection.submit` gives what is owed to the first later addition alone. If that fails beside one that succeeds, the amount waits for a further one.

**Test.** The script, which is expected to fail.

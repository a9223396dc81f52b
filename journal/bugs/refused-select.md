# refused-select

**Found by.** A public report of another system's bug, replayed here.

**How it showed.** A client of database 1 carried on after `SELECT 1` was refused, and flushed database 0.

**Cause.** The refusal left the connection in database 0.

**Fix.** After a refused `SELECT`, every command on keys is refused until `SELECT 0` or `RESET`. The command table has one hook for what a refusal
must spoil.

**Cost.** None.

**Test.** `Commands.AClientOfAnotherDatabaseTouchesNoKey` and `tests/repros/refused-select.py`.

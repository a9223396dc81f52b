# python-writing-update-starves

**Found by.** An independent test of the fix for `python-contended-update-deadlocks`, which caused it.

**How it showed.** On a busy key, 0 of 3 updates ended if their function wrote through the client, or took 0.15 s while other threads used it.

**Cause.** The update gave up its place in line whenever its connection was needed.

**Fix.** The update allows its function 0.1 s more than twice its longest earlier run before it yields to another thread. The function's own writes go through the spare
connection, as its reads do. Two connections have no order between their unknown writes, so a key is tied to the connection that is writing it, and stays tied if that write ends as unknown
or is interrupted. Every later write of the key goes the same way. The spare is opened only if the configuration file has not changed, since it might name another cluster.

**Cost.** A few dictionary operations for each write. An update can still starve, and be refused, if its function writes a key that has ever been in doubt on the usual connection, or if its own
key has been in doubt on the spare. Keys are tied in 65,536 groups, so a few others share that fate.

**Test.** `test_a_function_in_line_may_wait_for_the_client`, `test_a_write_in_doubt_keeps_its_key_on_its_connection` and `tests/repros/python-writing-update-starves.py`.

**It came back with the rows** (`1369eae5`), in every language. A writer that asks for priority states its round trip, and rivals stand back for eight of those. That time had included the update's function, which runs while a reply is delivered.
To spare a reading of the clock, the link then stopped counting when the bytes arrived. So a function of 150 ms stated 1 ms, and its word was cleared before it returned. The time doubles only if the writer has seen its own word, which one that only loses races seldom does.
The other threads in the script had nothing to do with it. `ARoundTripIncludesTheStepThatItsReplySetsOff` now pins this in CI.

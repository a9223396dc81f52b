# busy-machine-shortens-lives

**Found by.** CI, on a machine with ten times more runnable threads than cores.

**How it showed.** The checker refused the histories of two fault tests, at writes with a lifetime. One put's expiry was 2 ms earlier than its start
plus its lifetime. The histories were not kept, so the cause is from reading the code, and was then shown by a unit test.

**Cause.** A client found its clock's offset by reading the wall clock and then the monotonic one. If it lost its processor in between, the offset was
wrong by that pause. Slow readings of the servers' clocks fit the wrong offset too, and so voted for it. The I/O thread found its copy of the
cluster's time in the same way.

**Fix.** `Env::offset_of` reads the monotonic clock before and after, and tries again if they are over 0.1 ms apart.

**Cost.** One more reading of the clock for each reading of a server's, and for each turn of an I/O thread.

**Test.** `BusyMachine.TakesNoPauseForAnErrorOfItsClock`. It has no script, because the pause has to fall between two instructions.

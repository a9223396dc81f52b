# `log-is-full-at-a-quarter`

It is open, and 0.3.0 has it too.

**Found by** tracing why the load of `busy-keeper-yields-in-a-failover.py` sometimes failed.

**How it shows.** With folding paused, a client puts 75 MB of 20 KB values into a log of 256 MiB. In about one load of eight, the last puts reach their deadline with "the log is full", while status shows it at 21 to 26%. Nothing is lost.
It has not been seen while keepers fold. With every keeper down it should show in the same way, but that was not run.

**Probable cause.** A client keeps to the low part of a large log, and reaches further only when under half of the units that it sees are free (`ChunkTaker::adjust_reach`). If those are scattered, it finds no run for a frame and still reaches no further. That was read from the code, and not confirmed.

**Why it is not fixed.** It was found too late to test a change to the path of every write. Reaching further after any look that finds no run is the thing to try.

**Test.** The script, which is expected to fail.

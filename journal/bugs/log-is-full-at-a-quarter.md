# `log-is-full-at-a-quarter`

0.3.0 has it too.

**Found by** tracing why the load of `busy-keeper-yields-in-a-failover.py` sometimes failed.

**How it shows.** With folding paused, a client puts 75 MB of 20 KB values into a log of 256 MiB. In about one load of eight, the last puts reach their deadline with "the log is full", while status shows it at 21 to 26%. Nothing is lost.
It has not been seen while keepers fold.

**Cause.** A client looks at one small window of the log at a time. If it finds no run there after a wait of 10 ms, it reserves one, and it then looked only at that window. Only a fold frees anything there, so without folding it waited for good.
The first guess, that clients reach too short a way into a large log, was wrong.

**Fix.** The holder of a reservation looks at another window on every fourth try, and leaves its reservation where it is meanwhile. To move the reservation would waste the keeper's work on it in a log that is really full.

**Cost.** In such a log, the holder may notice one try later that its run has been cleared.

**Tests.** The story `ASlowWriterFillsHalfOfAnUnfoldedLog` failed with all ten seeds before the fix. The script failed on 0.3.0 in two runs of four.

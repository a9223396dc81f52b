# `clock-ahead-never-gets-its-turn`

**Found by** an independent check of the clients' record.

**How it showed.** A game whose machine was 30 s ahead, and which polled five times a second, reached its deadline on a key that 40 others incremented.

**Cause.** A waiting writer stated its age by its own wall clock, so this one was always the youngest.

**Fix.** It states it in the cluster's time.

**Cost.** None in messages or waits, since the client already has that time. Two clients' estimates of it differ slightly, which matters only between writers of about the same age.

**Tests.** The story `AWriterWithAFastClockStatesItsTrueAge`, and the script.

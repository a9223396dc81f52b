# `given-up-group-serves-an-idle-client`

**Found by** an independent test of the core.

**How it showed.** A group that had been given up with `--switched-off` returned with its memory. Clients made their first request 3 s after they had opened. Of 80 gets 7 were old, and as many acknowledged puts were lost.

**Cause.** [The earlier fix](given-up-group-returns.md) searched for later views at a reading between 1 s and 2 s into the wait for a keeper. An idle client made no reading then, and its next one ended the wait.

**Fix.** The wait ends only after a search that began during it has ended, or has had 2 s. A client also searches every 2 s while it uses a server whose stamp is old, so one that never waited finds the successors too.

**Cost.** While no keeper runs, a busy client asks every server for views every 2 s. A silent server can add up to a second to the wait for a keeper.

**Tests.** The story `AGivenUpGroupReturnsToAnIdleClient` with the mutant `wait_without_search`, and the script.

# `given-up-group-returns`

**Found by** an independent test of the operator's commands.

**How it showed.** One of two groups was cut off, given up with `--switched-off`, replaced and removed. It then returned with its memory. Of 40 gets by new clients 5 were old, and as many acknowledged puts were lost.

**Cause.** A client takes a shard's view from the first server that has one, and the old servers were their own quorum.

**Fix.** No keeper visits such servers, so their [stamps](group-goes-back-under-live-keepers.md) are old, and a client waits 2 s before it uses them. After the first second it now asks every server that it knows of for later views.

**What cannot be done.** A client that reaches only the old servers sees a healthy group with no keeper. That is why the flag asks for the operator's word, which the promises and the runbook now say too. If the servers return while they are still
in the spec, a keeper may also stamp them a moment before the shard's worker tells them of the later view.

**Cost.** While no keeper runs, a client connects to every server once during each such wait.

**Tests.** The story `AWholeGroupThatWasGivenUpReturns`, and the script.

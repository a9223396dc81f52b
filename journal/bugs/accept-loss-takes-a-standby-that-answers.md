# `accept-loss-takes-a-standby-that-answers`

**Found by** a review. 0.3.0 has it too.

**How it showed.** A home died while every keeper was cut off from the standby. Status said that no copy of the index answered, and showed the standby as `joining`, so the runbook's first step found nothing to mend.
`accept-loss --yes` then deleted the shard, although the standby had answered that very command. A story showed the same for a holder of blocks.

**Cause.** Status counted a member as existing only if the view had it as up. `accept-loss` stores that list, and keepers give up whatever is not on it.

**Fix.** A member exists if it answers the command with its incarnation and life, at any address. So its data is not listed, and keepers wait for it as for any server that was not listed. `serving`, `can_lose` and the quorum
still do not count on it. Status shows it as `UNHEARD`, and `accept-loss` names it.

The review suggested that the command refuse instead. That was not built, because keepers that lack a quorum may be unable to note that a server is back. The operator would then have had to stop a server that holds data, to accept the loss of others.

**Cost.** If a real loss touches a segment that such a server also holds, or the quorum needs it, giving up waits until the keepers reach that server, or until it is stopped and the command is run again.

**Tests.** The stories `TheKeeperAloneMissesTheLastCopy`, `TheKeeperAloneMissesAHolder` and `AHolderThatTheKeeperMissedIsStopped`, the mutant `list_unheard`, and the script.
The stories `GivenUpServersReturn` and `AClientIsCutOffWithServersThatAreGivenUp` had used this bug to give live servers up. Their operator is now cut off from those servers too.

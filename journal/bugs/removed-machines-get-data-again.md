# Removed machines were given data again

**Found by** an independent test, with no fault. It is also `replaced-home-and-standby-strand-a-shard`, `repointed-block-holder-is-never-rebuilt` and `name-that-leads-nowhere-shuts-clients-out`, which that test found beside the fix of [`repointed-name-shuts-new-clients-out`](repointed-name-shuts-new-clients-out.md).

**How it showed.** Two servers were drained and removed, and their names were given to new machines, which were then added. Keepers put blocks on the old machines, and switching those off lost a quarter of the keys. A name that moved from a live server also left the cluster degraded, or shut new clients out.

**Cause.** An open connection outlives a change of what its address leads to. A shard kept its connection to a server that it had let go, and used it when the address returned. The check by a fresh connection covered only copies, and only a name that led to another running server.

**Fix.** A shard hangs up on a server that it lets go. And a keeper's connections end when their name leaves their machine, so all that follows is what follows a crash.

That alone would have made a new loss. A member whose address has another server is forgotten for good, so names that were moved by mistake could not have been given back. A member that was alive when its name left it therefore counts as cut off, and stays listed. Dropping it once it had no data made two servers that swapped their names lose their ids.

**Options.** The prober could have dialled each server anew every few seconds. But a server that is slow to accept, as in a storm of clients, would then look dead, and a full table in a firewall would condemn them all. A name's answer has no such false alarm. The check by a fresh connection stays, for a proxy that is pointed elsewhere.

**Cost.** Each keeper looks up each name every second or two. Numeric addresses cost nothing.

**What is left.** A keeper learns of a move only as soon as its name service does. If names are added again before then, the old machines join until it has, and may need their names back. Only the keeper that saw a name move knows that the machine was alive.

**Tests.** The stories `ADrainIsUndoneForAnotherMachine` and `TheNamesOfBothCopiesAreGivenAwayAndBack` with their mutants, `Names.AFollowedNameTakesItsConnectionsAlong`, and the four scripts, with `names-given-away-can-be-given-back`.

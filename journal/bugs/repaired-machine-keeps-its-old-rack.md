# `repaired-machine-keeps-its-old-rack`

**Found by** an independent test of changes to a cluster. A machine of rack a died and was replaced. Once repaired, it replaced one of rack b, at that one's address. Status said "whole", and the loss of rack b then lost 16% of the keys.

**Cause.** A server that joins got the rack under which its machine had been added, so that machines can [swap addresses](../servers-that-go-back.md). The spec kept that record for ever.

**Fix.** Each member of a view names its machine. A server gets the rack that its machine last had there, unless a newcomer has taken that machine's place since. Then it is a newcomer too, and gets the rack of the
member that it replaces. A shard that enters the group later has no such history. It disregards the spec's record of a machine whose address has gone to one that the spec does not know.

**Limit.** A machine that moves to another rack before anything has replaced it looks like one that only changed its address. `docs/deployment.md` says to remove and add it.

**Cost.** Eight bytes for each member of a view.

**Tests.** The story `RepairedMachinesReplaceServersOfOtherRacks`, which catches the mutant `rack_of_first_host`, and the script.

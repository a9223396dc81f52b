# Removed machines were given data again

**Found by** an independent test, with no fault. It is also `replaced-home-and-standby-strand-a-shard` and `name-that-leads-nowhere-shuts-clients-out`, which that test found beside the fix of [`repointed-name-shuts-new-clients-out`](repointed-name-shuts-new-clients-out.md).

**How it showed.** Two servers were drained and removed, and their names were given to new machines, which were then added. Keepers put blocks on the old machines, and switching those off lost a quarter of the keys. A standby's name that moved to a machine with no server shut new clients out.

**Cause.** An open connection outlives a change of what its address leads to. A shard kept its connection to a server that it had let go, and used it when the address returned. A new connection would have gone to the old machine too, since a name was looked up only behind a dial.

**Fix.** A shard hangs up on a server that it lets go, and a keeper looks up every name that it knows every second or two. A copy whose address refuses a new connection has moved too. A shard lets go of moved copies one at a time, and only while it has every block and can spare that copy. It does so at `m` addresses at most, and goes on checking those. Without that limit it replaced one server after another by stand-ins, which all vanished when the names went back.

**What failed.** The first fix ended every connection of a keeper to a machine that had lost its name, so that all that followed was what follows a crash. It also mended `repointed-block-holder-is-never-rebuilt`. But if more than `m` names moved by mistake, live servers were forgotten for good, where 0.5.0 had gone on with them.
Keeping such members listed mended an idle cluster (`names-given-away-can-be-given-back`). A second independent test then lost data in three other ways: keepers put new blocks on all the stand-ins (`names-given-back-lose-their-blocks`), the prober called a machine dead before its shard had seen the move (`names-that-led-nowhere-lose-their-servers`), and all names moved at once (`all-names-given-back-serve-nobody`).
The lesson is that a live connection to data must never be given up unless the shard can afford a crash.

**Cost.** Each keeper looks up each name every second or two. Numeric addresses cost nothing.

**What is left.** Beyond `m` such addresses under one keeper, new clients are shut out until the old server stops. A server that has only blocks is not dialled anew, so `repointed-block-holder-is-never-rebuilt` is open. That would take a connection for each shard and server, or one for each keeper and a way to tell its shards. If names are added again before a keeper's name service knows of their move, the old machines still join.

**Tests.** The stories `ADrainIsUndoneForAnotherMachine` and `TheNamesOfBothCopiesAreGivenAwayAndBack` with their mutants, `Names.AFollowedNameIsLookedUpAlthoughNobodyDialsIt`, and the scripts.

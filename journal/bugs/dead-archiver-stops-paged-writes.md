# `dead-archiver-stops-paged-writes`

It is **open**.

**Found by** an independent test of the promises.

**How it shows.** While an archiver is dead, a collection that had pages before it was archived refuses writes after about 1 MiB of changes. Nothing is lost.

**Cause.** Changes lie in the head until a merge has moved them to pages, and the head may name those only after a sync, or a power cut could leave it without them. Syncs wait for every archiver.

**Why there is no fix here.** Without that sync, a restore would have to go back to a head whose pages it has, and an archive does not keep such heads.

## Its control failed too

With both archivers alive, a write that found the head full was refused as well, and so was the next.

**Cause.** A sync first waits for its client's writes of that key to end. The merge's sync did so too, while one of those writes waited for the merge. Both ended at their deadlines.

**Fix.** The syncs of merges and sweeps leave out writes that are under way. A merge needs only its pages on disk, and a sweep only the head that it has read. Neither could ever wait for the writes of other clients.

**Tests.** The script is expected to fail. Its control failed five runs of five before the fix. `ABurstWaitsForRoomInAnArchivedHead` is the story of that.

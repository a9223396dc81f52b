# `crash-loop-stops-rebuild`

**Found by** the soak. [An earlier cause](keepers-jobs.md) had been fixed, and the script still failed three runs of five.

**How it showed.** With a server that crashed a second after each start, the group was not whole after 20 s. It had moved up to 1,087 MiB, where 129 MiB are enough if the server stays dead.

**Cause.** The restarted server is the emptiest, so it was the best place for each lost block, and for the blocks that even the servers out. It lost them all again.

**Fix.** A server that is lost while it is being given blocks gets only those that have no other place as good, until 30 s after it was last lost (`keeper/space/relapses.h`). A first crash changes nothing.

**Tried.** Forgetting such a server as soon as a shard had nothing to move needed no time limit. It took up to 14.8 s and 321 MiB, probably because the shard that finished first began to even the servers out again.

**Cost.** After two crashes in a row, blocks are rebuilt elsewhere and moved back half a minute later.

**Tests.** The story `ARebuildEndsWhileAServerKeepsCrashing`, which fails with the mutant `rebuild_onto_a_crash_loop`, and the script.

# `replay-publishes-into-free-units`

**Found by** seed 84002166 of the simulator, at `78969589`.

**How it showed.** After a planned move, with no damage and no crash nearby, a key was lost: its record was wrong on every copy of the log.

**Cause.** A chunk had been folded, and on one standby all its units but the first had been freed. Its owner had set the chunk's flag just as the keeper closed it, so that entry stayed open. A keeper that dies while it frees a chunk leaves the same.
The chunk held a write that was logged and never published. The standby became the home, and the replay published that write. The next client to take the free units wrote over it.

**Fix.** A replay takes only the frames that lie in units which their chunk still holds. The others have been folded or were never confirmed.

**Cost.** None in speed. If damage turns a later entry of a chunk into another good one, the replay now drops the frames from there on.

**Tests.** The story `AHalfFreedChunkHasAFrameThatWasNeverPublished` fails with the mutant `replay_in_free_units`, which takes the fix out. The seed passes on that commit with the fix.

# A flipped bit and a pause lost keys for good

**Found by** an independent test of the core.

**How it showed.** At 4+1, one server had flipped bits that nothing had read yet, and another was paused for 3 s. It returned with all its data, but those keys stayed lost.

**Cause.** The rebuild of the paused server's block met stripes that it could not repair, and went on so as to protect the rest. The good block was then freed when its server woke.

**Fix.** Such a rebuild is dropped while the block's server is only silent. It goes on once that server refuses connections, has been replaced, or is drained.

**Cost.** If that server has lost power, the segment lacks a block until an operator restarts or removes the server, or accepts the loss. Status reports the damage meanwhile, and does not say "whole".

**Tests.** The script of this name, and the story `ARebuildMeetsDamageWhileAServerIsPaused` with the mutant `rebuild_over_pause`.

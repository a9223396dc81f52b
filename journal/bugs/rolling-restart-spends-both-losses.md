# `rolling-restart-spends-both-losses`

**Found by** an independent test of backup and upgrade. At 4+2 the manual's restart loop took two servers at once, and one crash then lost 1,382 of 2,000 keys.

**Cause.** `ok-to-stop` asked only whether the data stayed readable without the server, however many were out already.

**Fix.** It refuses a live server that holds a part of a shard while that shard lacks a block or one of its `m+1` complete copies
(`Inspection::add_duties`). Asking for "whole" would have been simpler, but would forbid restarting a hung server, or any server of a group that is short of racks.

**Cost.** A rolling restart waits for each rebuild. A group that has a dead server and no spare must get a server before another can be restarted.

**Tests.** The story `ARestartFollowsOneWhoseBlocksAreMissing` (mutant `stop_while_short`), and the script.

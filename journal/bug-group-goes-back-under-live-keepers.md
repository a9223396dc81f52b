# `group-goes-back-under-live-keepers`

It is open.

**Found by** an independent test of the keeper.

**How it shows.** Every server of a group is put back to a snapshot of its memory while the keepers run. A client that opens just as the servers wake reads old values. Within about a second those keys answer "lost".

**Cause.** The keepers are the only witnesses left, and the client gets there first.

**Why it has no fix.** A new client reads only the servers. They show the same as a group that was paused while every keeper was down, and gets must work then. Making new clients wait for a keeper would only move the race.

**Test.** The bug's script is expected to fail.

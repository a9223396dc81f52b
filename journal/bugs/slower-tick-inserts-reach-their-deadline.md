# `slower-tick-inserts-reach-their-deadline`

It is what was left of [the same bug at a tick of 0.6 s](slow-tick-inserts-reach-their-deadline.md): at 1.5 s, on a busy machine, 3,572 of 17,500 inserts failed.

**Cause.** A trace showed one step for each poll, with a new connection under way. Only a write that was 2 s old and about to claim had a poll go on, and one that waited for a route did not. And a chunk that was taken in such a poll had quick round
trips behind it, so it was not marked as slow. Two ticks later the keeper cut the client, which brought the next new connection.

**Fix.** Once requests have waited 400 ms for a poll, that poll goes on while any is running, within the same limit as before. Chunks that it takes are marked as slow.

**What remains.** A poll takes at most 50 ms. With the first half of the fix, and three whole clusters and three busy loops on one crowded core, a poll got through one or two steps and thousands of puts still failed.

**Tests.** `RequestsThatAreSeldomPolledAskToHurry`, and the script.

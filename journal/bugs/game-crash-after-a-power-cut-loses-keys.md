# `game-crash-after-a-power-cut-loses-keys`

**Found by** an independent test of transactions.

**How it showed.** A game idled through a cold start, and crashed in its first trade. Keys that were written after the cold start then answered "lost", and scans failed, while status said whole.

**Cause.** An intent carries the last loss of its anchor's shard, because a later one may have taken the decision. The client copied that number from its view before it had asked any server.

**Fix.** The number is read once the anchor is locked, from a view that is not behind what the home showed. An attempt does without the lock only while its view of the anchor's shard has a running lease.

**Cost.** A client that has left the anchor's shard alone for 2 s makes one more write in its next transaction on a version. A trade that is in flight during the loss itself can still leave a key "lost", as the protocol says.

**Tests.** The script, and the stories `TradersSleepThroughALoss` and `TradersWithVersionsSleepThroughALoss`, with a mutant each. Their first versions passed without the fix: whoever ends the ticket knows the fate, so a put must end it first.

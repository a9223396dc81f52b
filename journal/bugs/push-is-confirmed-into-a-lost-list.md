# push-is-confirmed-into-a-lost-list

**Found by** an independent test of 0.5.0.

**How it showed.** Two servers with blocks had restarted, and `accept-loss` listed the lost segments. Twenty pushes to a large list were confirmed, and the restore discarded them with the list.

**Cause.** A push needs only the head, and clients looked for lost pages only once a loss had been accepted. They could not tell a loss from their views, which forget a server that has restarted.

**Fix.** A keeper says in the view that a segment cannot be decoded. That takes tag 132, which earlier releases read and drop, so it needs no new format. While any view says so or is stranded, a client reads a level's pages before it writes a head that names it. A client that has heard of a later view of the head's shard fetches that first.

That alone left the 100 ms that the keepers took for the second server, in which 3 of 10 runs of the script pushed. So a client also checks when more than `m` of the servers of the head's shard are down or have broken its connections. It first dials those again, so that a mere reset costs no reading. Then 20 of 20 runs passed.

Counting only the members that are down would have missed restarts, and would have set off for one rack. Reading the segment tables in each client would have cost megabytes at each change of view.

**What it costs.** During such an outage each writer reads each large collection once, and again after each view of the troubled shard. One with a page there takes no writes until the page is back.

**What is left.** A push is still confirmed between the crash and the client's hearing of it. If the servers fall silent, or the client has no connection to them, that is the keepers' time to notice, and a second or two more if the pages are in another group than the head. Closing it would take a read of every page for each write.

**Tests.** The script of this name, and the story `APushMeetsALossThatIsNotYetAccepted` with the mutant `pushes_await_the_acceptance`. It replaces an open story that deleted a page by hand with every server up, which no fault does.

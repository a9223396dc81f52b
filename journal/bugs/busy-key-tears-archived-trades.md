# `busy-key-tears-archived-trades`

**Found by** an independent test of the archive.

**How it showed.** Trades between archived purses also read a busy key that was not archived. After a power cut, 64,000 gold had become 64,135.

**Cause.** A function that has lost two races locks its keys, and it took the first as its anchor. The decision then never reached the disk.

**Fix.** Without a request id, it takes the first archived key. `Transaction::check_archiving` tests the anchor before every commit, however it was chosen, and the transaction starts again if the prefixes have changed since.

**Cost.** None.

**Tests.** The script, and the story `AFunctionLocksABusyKeyBeforeAnArchivedOne`, with the mutant `any_key_anchors`.

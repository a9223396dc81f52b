# `synced-trade-is-lost-with-its-first-key`

**Found by** an independent test of the archive.

**How it showed.** A trade's anchor was not archived, and its client went idle before it had tidied up. Another client read the new values and synced them, and a power cut undid them.

**Cause.** The disk had the intents and not the decision. There were three ways to that: [a request id](synced-order-applies-twice.md), [a function under locks](busy-key-tears-archived-trades.md), and a change of the prefixes after the commit.

**Fix.** The first two are mended in the client. For the third, every change of the prefixes begins a new base, and a base now takes no intent whose anchor is not archived. The keeper gets such a key as a client, which ends the transaction once it is 3 s old.

**Cost.** Syncs can wait some seconds longer after a change of the prefixes. If the fate of such an intent is lost, they wait until its key is put or deleted, and the keeper's log names the key.

**What remains.** A client of the last release can still anchor outside the archive.

**Tests.** The stories `AFunctionLocksABusyKeyBeforeAnArchivedOne` and `AnAnchorsPrefixGoesBeforeItsTradeIsFinished`, with the mutants `any_key_anchors` and `base_takes_any_intent`.

# `waitaof-confirms-a-lost-write`

**Found by** an independent test of the gateway.

**How it showed.** Sixteen purchases shared one ioredis connection through a power cut. Four of 224 orders that `WAITAOF` had confirmed were gone.

**Cause.** A connection had one loss mark. After one `WAITAOF` had told of the loss, anybody's next write renewed it, and the other purchases were confirmed.

**Fix.** A connection lists its unsynced writes of archived keys, each with the mark from before it (`gateway/execute/unsynced.h`). `WAITAOF` goes by the oldest, and only a repeat of a write replaces its mark. The library's result of a write has that mark if the key is archived, so match state on the same connection is not listed.

Closing the connection was rejected. A client library reconnects unseen, and the next purchase's write would again stand for all.

**Cost.** Up to 64 KiB for a connection, from the gateway's budget. A connection whose unsynced writes are not all repeated, or were more than 1,024, gets no `WAITAOF` confirmed after a loss. Its client must open another.

**Tests.** `GatewayOnCluster.ConfirmsNothingAfterALossUntilEachArchivedWriteHasBeenRepeated`, `Unsynced.*`, and the script.

# pipeline-after-tryagain

**Found by.** An earlier independent test.

**How it showed.** The first command of a pipeline got `TRYAGAIN` and later ones were applied. A client like go-redis then sent all of it again.

**Cause.** Commands behind a timeout were refused for only 100 ms, and the protocol does not say where a pipeline ends.

**Fix.** The error is now `UNAVAILABLE`, on which no library that we know of repeats a pipeline. The refusal lasts until the connection has caught up.

**What failed.** Holding the replies until the client had been quiet for 20 ms failed for a client that paused for longer. See [Clients that send a
pipeline again](../gateway-resent-pipelines.md).

**Cost.** Programs that match `TRYAGAIN` must change, and go-redis no longer repeats a lone command by itself.

**Test.** `EitherOrder.APipelineThatPausesAtAFailureGetsNoCodeOnWhichClientsSendItAgain` and `tests/repros/pipeline-after-tryagain.py`.

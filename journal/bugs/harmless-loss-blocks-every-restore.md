# `harmless-loss-blocks-every-restore`

**Found by** an independent test.

**How it showed.** After an accepted loss that cost some shard no key, every restore waited for 30 s and failed.

**Cause.** Such a shard settles the loss in its own view and goes on streaming. The restore looked only at the spec's count, and waited for that stream to end.

**Fix.** `View::has_an_open_loss()` answers that question for the restore and for ghosts alike.

**Test.** The script.

# `keepers-die-in-move-stops-gets`

**Found by** an independent test of the keeper.

**How it showed.** Every keeper got SIGTERM during a drain. One shard's gets then failed until a keeper ran again, with every server up.

**Cause.** A planned change pauses its shard behind a fence that only a keeper lifts, and a keeper that was told to stop did so at once.

**Fix.** It begins no more planned changes, and waits up to 5 s for those under way. A last keeper that is killed inside a pause still leaves that shard paused, as
[`move-without-etcd-stops-gets`](move-without-etcd-stops-gets.md) does.

**Cost.** Stopping a keeper can take as long as a pause.

**Tests.** The story `TheLastKeeperIsStoppedDuringAMove`, and `tests/repros/keepers-die-in-move-stops-gets.py`.

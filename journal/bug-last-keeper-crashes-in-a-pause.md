# `last-keeper-crashes-in-a-pause`

**Found by** an independent test of the keeper, as a part of [`move-without-etcd-stops-gets`](bug-move-without-etcd-stops-gets.md). It is still open.

**How it shows.** If the last keeper crashes between the fence of a planned change and its end, that shard answers nothing until a keeper has taken it. Nothing is lost. A keeper that is told to stop ends its pauses first.

**Cause.** Clients use no view that is fenced, and only a keeper ends a pause.

**What might do.** Gets could go on reading the fenced copies, provided that each asks all of them, and that the epoch word tells a fenced view from the active one that follows. Writes would still wait.

**Test.** The script, which is expected to fail.

# `last-keeper-crashes-in-a-pause`

**Found by** an independent test of the keeper, as a part of [`move-without-etcd-stops-gets`](move-without-etcd-stops-gets.md). It is [fixed](../gets-in-a-pause.md), and what follows is from before that.

**How it shows.** If the last keeper crashes between the fence of a planned change and its end, that shard answers nothing until a keeper has taken it. Nothing is lost. A keeper that is told to stop ends its pauses first.

**Cause.** Clients use no view that is fenced, and only a keeper ends a pause.

**What was considered.** Gets could go on reading the fenced copies. A review of that idea found these obstacles, and nothing was built:

- The active view that ends a pause has the epoch of the fenced one, and writers check only the epoch. So a writer that has learnt of it from another server may use a resized index while the copies still show the fenced revision. A get from the old index would be stale.
- A get could rule that out by reading the voters' promise words behind its slot, since a keeper of 0.3.0 too writes those before it publishes. That takes a second kind of route, a round to most voters in every get, and another way to make an expiry final.
- It would still leave the second half of a move. Once the heir is committed, the view no longer has the old home as a copy, and the heir's index lacks its replay. Writes would wait throughout.

**Test.** The script, which is expected to fail.

**A second look.** The last obstacle can be met if the active view is published on the old home before any other server, since every member shows its epoch already. But a successor that cannot reach the old home would then have to fence again and wait out a lease, and clients need the second kind of route all the same.
Writes stop 3 s after the last keeper in any case, so all that would save only the gets of one shard. It was not built.

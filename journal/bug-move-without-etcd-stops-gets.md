# `move-without-etcd-stops-gets` and `inserts-fail-without-etcd`

Both are open.

**Found by** an independent test of the keeper.

**How they show.** If etcd goes down inside the pause of a planned move or of an index's resize, that shard answers nothing until etcd returns. And while etcd is down an index cannot grow, so puts of new keys
fail once it is full. Nothing is lost, and no answer is wrong.

**Cause.** Every change of a view is committed in etcd before the servers hear of it. A pause ends with one such change, and a larger index is another.

**Fixes that were thought through, and not built.**

- *Let gets use the fenced view.* Activation keeps the fence's epoch, so such a client would go on reading a home that has been replaced. It would need a second fence at activation, and a keeper that
  died between the two writes would stop gets again.
- *Commit planned changes to the voters alone, and tell etcd later.* The voters already give one history. But they hold only a view's number before it is acted on, so they would have to hold its content. A
  successor would have to take such a view over without an operator, and tell a number that reached only a minority from a sign that etcd has gone back. That is a second consensus protocol in the part that
  all safety rests on, and it needs a model first.

**Tests.** Both scripts are in `tests/repros`, and are expected to fail. The second passed for a while only because its 150,000 keys happened to fit the index, so it now puts two million.

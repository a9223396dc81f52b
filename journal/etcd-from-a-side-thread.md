# Calling etcd from a side thread

**Problem.** A keeper's loop probes the servers, and must never wait for etcd. A frozen etcd member
accepts connections and answers nothing, so any call can take its whole timeout.

| option | for | against |
|---|---|---|
| gRPC | etcd's own protocol. | gRPC, protobuf and generated code, for five calls. |
| HTTP written on the keeper's loop | No threads. | An HTTP client of our own, with chunked replies. |
| cpp-httplib on a side thread (chosen) | A kept library, which the metrics page needs anyway. | A thread for each worker, and calls on it go one at a time. |

Only the third was built. Against one local etcd on a busy 32-core machine, a list took 1.6 ms and a 2 KB commit
2.9 ms (means of 500 and 200), hand-offs included. A failover makes three commits and waits out a 100 ms lease.

**What follows from it.**
- The waiting coroutine can be destroyed while the thread is in a call. The call owns its arguments and result, and one
  that nobody awaits any more is never sent. Otherwise an outage would leave a queue of stale commits.
- A commit is sent again to the next member after a timeout. That is safe because it compares the revision: if the first
  was applied, the second fails, and the keeper reads again as it does after any unknown outcome.
- Destroying a worker shuts the socket down, so the keeper's main loop does not sit out the timeout in a `join`.

**Checked against etcd 3.4.23** (`tests/keeper`): a keep-alive of a lapsed lease answers 200 with no `TTL`; a failed
transaction has no `succeeded`; an empty value has no `value`.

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

**Read against the sources of 3.4.45, 3.5.33, 3.6.14 and 3.7.1.** Three assumptions were wrong.

| assumed | fact | effect, before the fix |
|---|---|---|
| An error has an `error` field. | From 3.6 the gateway is grpc-gateway 2, whose errors have only `code` and `message`. | A full etcd read as "not etcd's", and a lapsed lease as "no /v3/ gateway". |
| A keep-alive's reply is one JSON object. | It is a stream, and an error may follow the answer on the next line. | A good renewal counted as a failure. |
| A live lease means that its key holds the last value put. | Deleting the key leaves the lease, and a put that timed out can land after a later one. | The keeper never announced itself again. It now compares its key with each list that it reads. |

Only 3.4.16 and 3.4.23 were run. The newer forms of reply are tested against a scripted server.
Idle, with 8 servers and 2 keepers, etcd takes 0.9 to 1.1% of a core, each keeper 0.7 to 0.8%, and the servers 0.8% together.

## Second version: one libcurl client, sealed values

The first version above could not speak TLS to a production etcd, misread IPv6 addresses, and gave each shard a thread and a connection.
It also tried members one after another, with a second for each. So a slow etcd that worked looked dead, and a frozen member cost a second.

Now one thread runs libcurl's multi interface for the whole process, and a request that is 250 ms late goes to the next member as well.
The catch is that a commit may be applied by one copy and refused by the other, whose answer may come first. Each transaction's failure
branch therefore reads the keys back, and the commit counts as applied if they hold what it was to put.

**Sealing.** Values are compared by content, because a restored etcd repeats revisions. With a MAC on each value, the writer does not know
the stored bytes during a change of secret. Keeping the raw bytes of each key in the client would have worked, with state to get wrong.
Instead the length comes first and the MACs last, and two comparisons, greater and less, match any MACs.

| for the etcd of `tessera up` | verdict |
|---|---|
| etcd's own login | There is a window before it is enabled, and whoever takes the port of a dead etcd is sent the password. |
| TLS with client certificates | It needs certificates to be made, and costs CPU. |
| Unix sockets in a private folder (chosen) | The kernel does the check. etcd leaves the socket files behind when it is killed, and then refuses to start. |

**Health.** A full etcd answers reads and renews leases. A real write every few seconds would add revisions for ever, so the trial commit
has its put in the branch that is not taken. etcd still charges it to the quota and logs it. That was checked on 3.4.23. No package of 3.5
or later could be had to check it there: Debian 12 has 3.4.23, and the conda-forge builds within reach end at 3.4.16.

**The second version, read against the sources of 3.5.33 and 3.6.14.** Nothing had to change.

| what it relies on | where etcd does so |
|---|---|
| The seven paths under `/v3/` exist, and the gateway is on by default. | `rpc.proto`, `embed/config.go` |
| Fields have their proto names, and zeros are left out. | `embed/serve.go`. 3.6 sets `UseProtoNames` and clears `EmitUnpopulated`. |
| `GREATER` and `LESS` compare values as bytes. | `Compare_VALUE` calls `bytes.Compare`. |
| A put in the branch that is not taken counts against the quota, and is refused under the alarm. | `costTxn` takes the larger branch, and `applierV3Capped.Txn` refuses any cost. |
| Three error texts ask for a new login, and the token goes in `Authorization`. | `rpctypes/error.go`, `auth/store.go` |
| With logins on, the gateway refuses a client certificate that has a common name. | `embed/serve.go` |

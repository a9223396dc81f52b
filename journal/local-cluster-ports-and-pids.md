# Ports and pids of a local cluster

Tests start dozens of clusters at once, kill nodes, and start them again at the same address. All but the last choice here
come from reasoning about races, not from a failure that was seen.

## Ports

| option | trouble |
|---|---|
| Listen on port 0 | etcd must advertise its ports before it binds them. The port also comes from the range of outgoing connections, one of which can take it while the node is dead. |
| Find a free port, close it, pass it on | Another `up` can pick it in between. |
| Hold it (chosen) | None found. |

`up` binds a random port from 12000 to 32000 without `SO_REUSEADDR`, which fails if anyone has it. It then sets that
option, and keeps the socket without listening. Linux lets the node bind beside it, and refuses every other picker. What
remains is that another `up` may pick a dead node's port, about once in 20,000 picks; `start` then says so.

## Pids

A pid file alone is not safe: on a machine that runs load tests, pids wrap within minutes. Matching the command line
against the folder would still hit a `tail -f` of a log. So each node's record holds the boot id and the process's
start time. `down` opens a pidfd, then compares those, then signals through the pidfd, which leaves no moment in which
the pid could change hands. The cost is that `down` does not end a node that was started by hand: use `tessera start`.

A killed `up` once left a keeper running: it had been started, and was not yet on record. A node now waits, between
`fork` and `exec`, for a byte that its parent sends after writing the record, and exits if the socket closes first.
`posix_spawn` cannot wait there, and a death signal from the parent would have to be cleared by the node, which etcd would not do.

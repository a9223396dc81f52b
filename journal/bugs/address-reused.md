# `address-reused`, `rejoins-another-group` and `crossed-config`

| bug | found by | how it showed |
|---|---|---|
| `address-reused` | a replay of a public report | A dead server's IP address went to another named member. One process counted as two, got two blocks of a stripe or both copies of an index, and keys were lost for good. |
| `rejoins-another-group` | a replay of a public report | A server that was removed while silent, and then added to another group, kept its old blocks for ever. |
| `crossed-config` | an earlier independent test | One stale line in a client's file led it into another cluster that had the same secret. |

**Cause.** An address stood for a server, and whichever server answered first stood for the cluster.

**Fix.** A member is an incarnation, at whichever address it is found. Of two addresses that lead to one process, one counts as down (`HeldServers::refuse_duplicates`). `add-server` refuses a server
that still has extents of another group's shards. A client takes the cluster that `cluster_id` names, or else the one that has or once had its file's addresses, and refuses if that is
unclear (`src/remote/cluster_choice.cpp`).

**Cost.** A client whose file is mostly out of date refuses to open. A view remembers the last few addresses that have left.

**Tests.** The stories `ADeadServersAddressLeadsToTheHome`, `TwoServersSwapAddressesAndBack` and `AListedServerHasJoinedAnotherCluster`, the tests `ClusterChoice.*`, and each bug's script in `tests/repros`.

# A keeper does once what each of its shards did

**Problem.** Three things grew with shards times servers, or with shards times the length of a stall.

- `tessera up` with 160 servers and 128 shards had timed out on three cores. On 16 it took 4.8 s, but each of four keepers then held 5,870 descriptors, nearly all to servers of other groups.
- `many-shards-flood-etcd`: after etcd had stalled for 2 s, a failover of 256 shards took 15.5 s, and etcd got 3,161 transactions.
- `create` gives a group a run of shards, and `divide_shards` gave a keeper a run too. So one keeper did all the failovers and rebuilds that a server's death causes.

## The search for a lost view

A shard that etcd does not know may be new, or etcd may have lost it, and it may live in any group. So each new shard asked every server.

| option | verdict |
|---|---|
| Ask only the shard's own group while the spec has never been edited | Not built. An etcd that goes back to its first spec looks the same, and the first group may have restarted since the shard left it. |
| Hang up after asking | Not built. It frees the descriptors, and still makes 20,480 handshakes. |
| Let the keeper remember which servers were empty when it claimed them | Not built. Another keeper may have laid the shard out since. |
| **One search for all the workers that are waiting, on the keeper's own connections** | Chosen (`Traces`). |

A worker joins only a search that has not begun, so the evidence is as fresh as before. The search can only spare a connection. A worker still asks its own group, and any server that showed a word of its shard or did not answer.
The mutant `overlook_traces` shows that this last part is needed. A cluster with several groups is laid out up to one pulse later, about a quarter of a second.

Empty servers share their readings of the spec in the same way (`Claimer`). Each shard still reads the spec once for its first commit, and its view every 5 s. Both grow only with the shards.

## Resends

Each late call was sent again every 250 ms. That is needed, because etcd never answers a request that went to a leader who has just died. But a stalled or slow etcd applies every copy.

| option | verdict |
|---|---|
| Back off for each call | Not built. A stall of 2 s still gives four copies of each, and the copy that follows an election comes up to 2 s late. |
| Limit the connections | Not built. The copies and the keeper's heartbeat would queue behind the requests that were lost. |
| **One scout for all late calls of a kind** | Chosen (`Resends`). The others are sent again only when a later request has been answered. |

A call also counts as late only after three times what the last answer took, and at most 2 s. So the answers of a backlog do not set off copies of the rest, and a slow disk does not sync each commit twice.
The script then took 5.2 s, with 733 transactions. Those are single runs on cores of their own. The price is that a leader which dies just after a slow answer is noticed up to 2 s later.

## Dealing the shards

Dealing by the shard's number modulo the keepers would move nearly every shard at a keeper's death, and no rule on numbers alone suits a cluster that has grown, whose groups are no runs.
So the division keeps its steps, and uses the groups only to choose among shards that it took for equal. With 2, 4, 8 or 16 keepers each group is then spread evenly. With other numbers, or after a death, a keeper has at most one shard of a group too many in the shapes that the test tries.

If all shards are said to be in one group, the result is exactly that of 0.3.1, which a test checks against a digest from that release's code. Keepers say so at level 3, where old ones may take part. Otherwise a shard could have no keeper at all.
Going by the other keepers' pulses would have helped sooner, but would reshuffle the shards at the moment when the last old keeper crashes. Now that happens at `tessera upgrade`, and when shards change groups.

# Voters that blocked a shard

Independent tests of the operator's tools found these in [the quorum of voters](../quorum-of-voters.md), before its release. None lost data.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `two-racks-in-turn` | At 3+2 in racks of 4, 1, 1, 1 and 1 servers, losing a small rack and then the large one stopped every shard. | With fewer than `2m+1` racks up, each server had a vote, and the large rack was a majority. | Votes stay with racks whenever that outlasts the loss of one more, and as many as votes by server would. The simulator showed why a tie must go to racks: one that was only cut off lost its vote, and two others then died. |
| `dead-server-takes-a-paused-ones-vote` | At 2+1, with three of four servers up again after a pause and a restart, nothing served. | Servers that are down made up the votes in the order of their ids, so a long-dead one displaced the paused one. | Those that vote now come first. |
| `accept-loss-hangs-in-a-drain` | Most of a group died while it was being drained, and `accept-loss` never ended. | Such a group elected no voters, so the dead kept their votes. | It elects its own servers until the home has left. If all are down, the shard's new group votes. An acceptance now also counts until it lapses, which by itself lets the story pass. |
| `dark-group-and-its-keeper` | A whole group went dark with its keeper, and `--switched-off` had no effect. | A keeper heeded it only if a member answered, and the replacements were no members yet. | A listed server of the group that answers is enough. |
| `small-group-accept-loss-lapses` | At 1+1 in two racks, `accept-loss --yes` lapsed at every try, and never asked for `--switched-off`. | The command counted etcd's vote, and keepers do not for a stranded shard. | It counts as they do. |
| `power-cut-half-stays-dark` | Half the machines stayed dark after a power cut, and no command helped. | Keepers waited for `--switched-off`, and `accept-loss` first waited for a view on some server. | If no server has a view, `accept-loss --yes --switched-off` first stores that word alone. It gives nothing up, and lapses as an acceptance does. |

**Open:** [`spare-makes-a-small-group-weaker`](spare-makes-a-small-group-weaker.md).

**Tried and dropped.** Always voting by rack, with dead racks making up the number, stopped a 1+1 group in three racks that lost its two small racks one after the other.

**Tests.** The tests `Election.*`, the stories `MostOfAGroupDiesWhileItIsDrained` and `EveryServerIsReplacedAtANewAddress`, and each bug's script in `tests/repros`.

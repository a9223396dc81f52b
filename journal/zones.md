# Whole, in three zones

**Problem.** `whole` meant that `m` racks could be lost. At 4+2 in three zones each zone has two blocks of a stripe, so only one can. A healthy cluster in the usual cloud was degraded for ever: `wait` hung, and an alert fired
(`three-zones-are-never-whole`). And 8+2, which survives no zone at all, looked just the same, and nothing refused it.

| option | verdict |
|---|---|
| A `zone` for each server, above its rack | Not built. Placement, votes and capacity already treat a rack rightly when there are few, and a second level would double all three. |
| Whole only once the operator has stated a lower goal | Not built. The default would still page a healthy cluster, and one of format 3 cannot store a goal. `tessera upgrade` needs it to be whole. |
| Whole is whatever the layout allows | Not chosen. 8+2 in three zones would be called whole, although its operator has said that its servers fail three at a time. |
| **Whole is `m` servers, and as many racks as the layout allows, but at least one** | Chosen (`admin/rack_goal.cpp`). |

The layout is that of the spec, so a zone that is down lowers nothing. Counting racks alone would not do: a stripe that lacks a block can still survive a zone if it is narrow. So status works out its figure a second time, as if no racks were named.

A removal now lowers what whole means, and `--survive-racks N` is how an operator rules that out. `create` and every edit refuse to leave a group further below it. Keepers do not read it, since they always spread as widely as they can.
It asks that every server has a rack, because one without would count as a zone of its own.

`tessera size --zones` gives a group enough servers for a full stripe without one zone, which is nine at 4+2. It counts only the room that is left then, and so it asks for 90 servers for the target, against 50 at 8+1.
The usual capacity keeps room for the loss of one server. A cluster that is fuller than `size` allows loses nothing with a zone, but may refuse puts until it is back.

**Tests.** `zone-dies-under-load` cuts the power of two zones in turn, each with a keeper and a member of etcd. No request failed. Stories do the same with and without spare servers.

**Wrong guesses.** That 3+2 in five racks could lose two servers again once it had rebuilt a dead rack's blocks. Its data can, but the dead rack keeps its vote, and status was right.
And that nine servers in three zones lose room with a zone. They lose none, because a zone that is one server short already bounds the usual capacity. Eight in four zones do.

`spare-makes-a-small-group-weaker` had already [ended with the voters](votes-of-a-small-group.md). What is left of it is that `2m+1` servers with no voter are not whole after a loss, and [no rule can change that](bugs/spare-makes-a-small-group-weaker.md).

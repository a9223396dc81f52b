# Room

[capacity.md](capacity.md) has replaced the rule of the first table. The rest still holds.

**Problem.** Status said "can lose 1", and then one crash of a full cluster stopped shards for good. Keepers had kept a server's worth of extents free, but spread
evenly, and a new copy of an index and a log must lie on one server. Each failover fenced, found no room and began again, at 300 epochs a second.
Status, `drain` and `create` each had sums of their own, or none. A server that came back with 1 GiB among others of 32 made the whole cluster full.

| option | verdict |
|---|---|
| Move blocks away during the failover | Not built. Moving a block needs the segment table on the copies, and the pause would grow with the index. |
| A standing third copy for each shard | Not built. It costs every write, and holds more than any one loss needs. |
| **Place the copies for each possible loss, and keep the most that any server would get free on it** | Chosen. It mostly lies within the room that a lost server's blocks needed anyway. |

`Room` does this with the ranking that failovers use. A table of twelve shapes fills each cluster to its quota with the keeper's own placement, and then asks whether every
server could fail over. A small server is left out of the sums where the group holds more without it, since segments become narrower once it is full.

The honest sums are smaller on tiny servers. Four of 256 MiB at 2+1 had offered four segments a shard, and after a loss there is room for eight, of which
seven were reserve. The reserve for a full log now gives way there.

## When to refuse puts

| rule | what happened |
|---|---|
| Also refuse while garbage overdraws the shard | A failover at 85% full refused puts. Writers now wait for cleaning instead. |
| Refuse when the folded records reach the quota | A whole log more is accepted, which on small servers is a fifth of the shard. Deleting a fifth then freed nothing. |
| Add the log, times the share of recent folds that was new data | Overwrites after a load were taken for new keys, and refused at 87%. With no margin, a new keeper also took a refusal back. |
| That, where the share falls at once, with a margin each way | Overwrites that filled the log of a starved keeper just after a load were refused at 70%. |
| **Refuse by the folded records, and only hold writers back by that estimate** | Chosen. See `bugs/full-by-estimate.md`. |

`usable_bytes` used to be bytes of records, and was compared with bytes of keys and values. Puts of 8 bytes were refused at 31% of it. It is now the live bytes at which the rule above
would refuse, with the growth of the index foreseen.

**Wrong guess.** That shards which are leaving a group could be counted as its tenants while the number of homes followed from those that stay. That put four shards' copies on one pair of servers, on
paper, and made the group full during every move.

## Two victims in a full segment table

When interrupted cleanings had split victims into the last segment, each segment took back whatever had left it. The last segment could then undo what the victims had just done.
Now all victims take records back from one donor, and each segment is the donor in turn, the newest first. So the order decides only how long it takes.

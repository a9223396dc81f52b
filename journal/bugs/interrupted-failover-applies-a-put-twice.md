# `interrupted-failover-applies-a-put-twice`

**Found by** the simulator at `209b6c9d`, in seed 1169390930. It was the one failure among 12,000 fresh seeds.

**How it showed.** A put's value was read and removed. Three seconds later the put answered with another version, and the key had the value again.

**Cause.** A client concluded from the view's `Ending` which logs a replay had read. But an ending describes only the try that was committed.

| time | what happened to shard 2 |
|---|---|
| before 3.0 s | In epoch 1 the home took the put's record. The standby said that it had cut the client before the append. |
| 3.13 s | After a lapse, the try of epoch 3 began a replay in place, and gave the home's log to the standby. It was never committed. |
| 3.49 s | The home had fallen silent. The try of epoch 4 made the standby the home, and replayed the record. Its ending said that the old home was dropped uncut. |
| 3.64 s | The client took that to mean that the home had passed its log to nobody. So it was in no doubt, and started over. |

**A wrong guess.** The second failover, at 6.6 s, seemed to matter, as did the rehash at 5.0 s. Neither did. The put had started over long before, and had only waited for a free slot.

**The same mistake elsewhere.** Three rules read an ending.

| rule | verdict |
|---|---|
| A record that only an uncut home took has missed every replay. | It is wrong after an interrupted try. A planned move shows it too, with no lapse, because its heir takes records from the old home. |
| A record that met the fence keeps its number. | It is wrong too. A second try may replay in place without the standby that has the record, and a third may lose the home's claims. A story got one version for two puts. |
| A write that reached a copy which was cut began before all of later epochs. | It is right, since the committed try made that cut itself. |

Only `transfer_log` and `take_missing_chunks` move frames between logs, and both follow a fence.

**Fix.** Each try has its own epoch, so the view shows whether the next epoch was the one that served (`Logged::ended_at_first_try`). Both rules hold only then. Otherwise the write looks at the slot and at its frame, as any other in doubt does.

With that change alone, the seed at `209b6c9d` runs the same up to the client's decision at 3.64 s. The put is then in doubt, ends as unknown because another key has taken its slot, and the history is linearizable.

**Rejected.**

- Deleting the first rule would make a put unknown whenever its client was paused across an ordinary failover and others wrote the key (`APutIsLateForAFailover`).
- A keeper could write an empty ending after an interrupted try. That would also mend old clients, but not new ones beside old keepers, and it would lose the third rule.

**Tests.** `AHomePassesOnAPutAfterALapse` and `AHomePassesOnAPutInAPlannedMove` each catch `uncut_home_gave_nothing`. `APutMeetsAFenceWhoseFailoverStartsAgain` catches `fence_vouches_for_every_try`. Each passed 300 seeds.

# No attempt outlives its request id

## The problem

A key keeps an id for 15 minutes from its record's log step. A repeat could wait out an outage until a later write had dropped the id (`held-up-repeat-applies-again`). And a failover could apply a record whose id had already run out. Its writer then renewed the id with a
second record, which a dead writer cannot do (`orphaned-write-forgets-its-id`).

## The rules

1. An attempt that is over three minutes old, and does not find its id, ends as unknown. Ten minutes to begin, one for a blocking call that meets a busy client, three to decide and one for clocks make 15.
2. A record with ids that has waited for 30 s since its log step is logged again before it is published.
3. A replay that meets ids over a minute old says so in the view. Writers then keep each record's newest ids for 15 minutes from the replay.

The first alone keeps the promise, counted from the first attempt, which is the only instant that a caller knows. The other two keep an id for ten minutes after its write became visible. They replace the renewal.

## Options

| option | verdict |
|---|---|
| The caller sends a deadline with every attempt | Released programs send none. |
| Cap the timeout of a request with an id | A patient caller would no longer learn that a late failover had applied its write. |
| Log ids without a date, and let the next writer date them | It needs no clock, but an id that is used again the next day would be swallowed, and the manual says that it applies. |
| The keeper dates ids as it folds | A record would change under its version. |
| Keep all of a shard's ids after a replay | A record's last id may be an old one that it only carries, so ordinary failovers would trigger it. A key near its 4,096 ids would then refuse writes for 15 minutes. |
| **Keep each record's newest ids, from the oldest date that the replay met** | Chosen. Only the top record of a slot can be unpublished, and its new ids share one date. |

## What is left

- The third rule needs level 4. At level 3 the promise counts from the first attempt alone.
- A paused home may hold a publish in its socket while no keeper runs, and apply it much later. Nobody can read the key meanwhile, so that is the same as a write that was applied at once.
- A first attempt that waits for over three minutes is no longer applied, although it is no repeat. Nothing tells it from one.

## Tests

Five scripts take 16 minutes each. Their faults are also stories of `tests/sim/client/request_id_stories.cpp`, which take about 10 ms a seed. `EverythingStopsAtAnyStep` stops all clients and the keeper at a random step for up to 40 minutes, and lets the checker judge.

# Format 4, and an upgrade that does not stop the game

**Problem.** Formats 2 and 3 each needed every application stopped for a backup and a restore, which at 6 TB is over three hours. A growing index,
transactions and an archive all need another format. Memory servers hold the only copy of the data, so they cannot simply be restarted on a new one.

**Choice.** Format 4 only adds to format 3. A level in the spec says which of the two may be written, and each shard takes it up behind a fence.
Release 0.3 decodes nothing that starts with another number than 3, so it stops as any stale client does.

## Where the level lives

| option | why not |
|---|---|
| A level in the view, and another in its copy of the spec | A level-3 view must keep the old bytes, so it cannot store a spec of level 4. It would carry that spec's serial with the wrong level, and `recover-etcd` would put that back. |
| Hold the whole spec back until a planned move has raised the level | A stranded shard makes no move, and would never hear of `accept-loss`. |
| One level, in the spec. `View::follow` ends the epoch when it rises (chosen) | A shard that lacks a copy and has no room for one would stop its gets too. So the command refuses unless the cluster is whole. |

The last needs no step of its own: an inactive view already calls for a seal. A draft may not change the spec, so no draft raises the level.
All shards pause at once, which makes one short wait in place of one for each shard.

## Tags

A field that is zero is not stored, so samples of format 4 stay right as fields are added. Setting one at level 3 stops the program, because a keeper
would otherwise act on a state that it had not stored. A third of the simulator's seeds start at level 3 to find such places.

A reader refuses a tag that it does not know. Skipping looks friendlier, but keepers rewrite views, and one that skipped a field would drop it. With refusal
a tag needs no length. Records are the other way round, since keepers copy them as bytes.

## Finding old programs

A memory server tells only how many connections it has, and the running servers are of the old release.

| option | why not |
|---|---|
| A register in the directory, which each program writes as it connects | The entries of programs that have died hide old ones. With times in it, it needs a place for every connection. |
| Mark the nonces of new clients' chunks | It finds only writers. |
| Cut the connections of new programs, and count the rest | It puts writes in doubt. |
| A headcount in the spare half of one word (chosen) | It gives a number for each server, and no name. Keepers are named from etcd. |

Only connections that are older than the command's own may answer, so one that comes or goes during the count can only make it too high. The command
takes the lowest of several counts. It costs a READ a second on each connection at level 3, which rides on other messages, and nothing at level 4.

The first run on real processes found one stranger on every server. It was the keeper's thread that looks for slow servers, which the simulator's keeper lacks.

## An old keeper that remains

A trial had shown that it is dealt shards, which then have no keeper. The first plan was for new keepers to pulse a higher fitness. But they learn of the level at
different moments, so the first would take every shard and give most back in the middle of their pauses. The old keeper need not yield at all, since it cannot read a
view. New keepers only have to ignore it, and they know it by its name, which release 0.3 always draws odd.

I had read its code and guessed that it did nothing else. The test on real processes showed that it takes the unreadable spec for a lost one, and marks etcd as
doubted every second, after which every command refused. Another value under the same key would not do, since it overwrites whatever it finds. So the mark has
another key while etcd holds a spec of level 4.

## Results

`tests/repros/upgrade/upgrade-under-load.py` and `upgrade-of-a-small-group.py`, on a machine of 32 cores with a load of over 100. Each rolls forward, back and forward, and kills
a home three times.

| cluster | keys | requests | failed or wrong | longest wait |
|---|---|---|---|---|
| 4+1 on six servers, with an old keeper and gateway left running | 200,000 | 1,210,987 | 0 | 0.29 s |
| 2+2 on four, which gets a voter | 200,000 | 836,442 | 0 | 0.41 s |
| The first again, with `TESSERA_UPGRADE_KEYS=20000000` | 20,000,000 | 1,649,135 | 0 | 0.20 s |

## Left for later

Three words of each shard's part are reserved for an archive. A wait list for transactions needs 1 KiB, and can take the end of a view's place once views of level 4 are kept that much smaller.
A record's extensions share the size of the largest record with its other parts, because the logs of running clusters were sized for that.

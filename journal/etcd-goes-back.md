# When etcd goes back

The witnesses below have since been replaced by [a quorum of voters](quorum-of-voters.md), which closes the case that remained.

**Problem.** etcd is the one place where keepers agree, and an operator may restore it from an old copy while they run. A
keeper that goes on from the old view fails over to a standby that was dropped long ago, and a key has two histories. The
runbook used to say "stop the keepers first". Two of a million seeds failed this way. Runs of the `changes` profile alone,
with copies of etcd from later in the run, then gave five histories that were not linearizable in 1.4 million seeds.

**What cannot be had.** The servers cannot always tell. To a new keeper, "the home has lost power" and "the home is cut off,
and went on with a server that this copy of etcd never heard of" look the same, and it must fail over in the first case.

| option | result |
|---|---|
| Wait while a copy and more than `m` *servers* are unheard | 4,400 seeds in a million failed: the loss of one rack looks like that. |
| Every epoch needs a majority of the group | Not built. A shard would stop with half its group out, where it now serves on two servers. |
| Wait while a copy and more than `m` *racks* are unheard, in every claim | The real-process test of two killed servers failed: lost keys timed out and were not reported as lost. |
| **The same, but only for a keeper that is new to the shard or has been away** | Chosen. 2 histories split in 192,000 seeds of `changes`, by other routes. |
| **Also: whoever sees the loss marks etcd, and keepers then wait for every silent copy** | Chosen. See [the results](runs-of-release-0.1.md#the-simulator). |

The third row failed because a large loss made keepers swap shards: the first to notice took itself for cut off. It now
gives the others half a second.

`recover-etcd` is stricter than a keeper, because no promise of 10 seconds rests on it. It used to allow `m` silent servers.
But it takes its view *from* the servers that answer, so any partition gave it a plausible stale one. It now needs every copy
of that view to answer, or no server to be silent, or `--force`.
It also cuts the old keepers off from the servers: one that was paused with a commit in hand published it after the recovery, and the shard
then had two histories: in one seed of 720,000, and probably a second.

**Numbers that etcd gives out twice**

| number | what happened | now |
|---|---|---|
| A key's revision | A keeper that had slept committed over its successor's view. | Commits compare the value. |
| A term | Two keepers could hold one. Found by reading. | An owner word of one's own term with another's connection deposes. |
| The serial and term after a recovery | Each recovery added 1,000, so a second loss gave the same again, and keepers ignored edits for ever. | They come from the wall clock. A clock that is behind costs another recovery. |
| A view's revision | A keeper raised a stale view's above the true one's. | Recovery orders views by epoch first. |

**The servers' views must stand alone,** since they are all that is left. A keeper that died in mid-write tore the view on
every server, so there are two places for it. Nothing is freed that the published view names, and status says whole only
when every copy has the latest.

**What remains.** An old copy that nobody has noticed, with every server that knows better silent, and those few enough to
pass for crashes. That takes the loss of every keeper that knew better, before it has looked at etcd.

**The price.** If more than `m` racks go silent and a shard's keeper is lost too, that shard waits for them or for `accept-loss`.

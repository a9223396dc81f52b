# `spare-makes-a-small-group-weaker`

**Found by** an independent test of the operator's tools. [Every group now has its own votes](../votes-of-a-small-group.md), which ends it. What follows is from before that.

**How it shows.** 2+2 on five servers is not whole after one has died, and can lose only one more without a wait, until the operator removes or restarts the dead server. Its data does survive two more. The same goes for 1+1 in three racks.

**Cause.** The dead server keeps its vote, and [etcd has one](small-groups-do-not-fail-over.md) only in a group that the operator has made small.

**Why it is not fixed.** Any two of the four would have to be a quorum, so two quorums could share no server. Something else must then decide, and both candidates can come back from the past:

- *etcd votes as soon as a server is down.* A snapshot of etcd's memory whose clock does not give it away could then [split the group](etcd-old-copy-splits-a-small-group.md). The fifth server rules that out today, as `VotersModel.OnlyASmallGroupReliesOnARestoreStartingANewRun` shows.
- *Only a keeper that has held three of the four in its term may go on with two.* That needs no etcd. But a snapshot of that keeper does the same harm, and a rack that dies with the keeper would stop a shard that status had called whole.

Each trades a wait, which status reports and `remove-server` ends, for a wrong answer.

**Tried, and not kept.** The first was built: a group counted as small once fewer than `2m+1` of its servers or racks were up, and the dead one lost its vote.

| | as it is | with that rule |
|---|---|---|
| This bug's script | It fails. | It passed. |
| The model of five servers, with a restore that keeps etcd's run | It finds no split. | It found one. |
| `etcd-snapshot-that-keeps-time` on five servers, of which one had died | Neither half created the key. | Both did. |

No other rule can do better. Four servers that must go on after the silent loss of any two are a group of `2m`, so [the argument for such a group](etcd-snapshot-that-keeps-time.md) holds for them, whatever has become of the fifth.
A group can therefore become whole by itself or be safe from every snapshot of etcd, but not both. `remove-server` is how an operator chooses the first.

**Test.** The script, which is expected to fail.

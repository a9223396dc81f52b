# Every group has `2m+1` votes of its own

**Problem.** A group of at most `2m` servers or racks has no majority left after `m` losses, so etcd [cast the missing votes](bugs/small-groups-do-not-fail-over.md). An etcd that has gone back
casts them twice. Each way of noticing that earned a mechanism: the start times of its processes, a count of each key's writes, the dates of its replies, and a read through every member before and after a commit.
A dozen bugs came of those, and [one was left](bugs/etcd-snapshot-that-keeps-time.md) with a proof that nothing of the kind can close it. To a new keeper, a snapshot that keeps time looks like an etcd that sat idle.
That proof names the way out, which is a third place that remembers.

**Decision.** Such a group adds a memory server that only votes. It is the same program, and holds only the directory. etcd's vote, runs and dates are gone, and with them every request to its `/metrics`.

## How the spec says so

A running cluster of 0.3.1 must be able to take its voter while old keepers and clients still read the spec, and they refuse any new field.

| option | verdict |
|---|---|
| A new field | An old cluster could add its voter only after its format was raised. It would be unable to fail over from the first new keeper until the last old client had gone. |
| A server too small for one extent | No field is needed, and nothing can be placed there. But the role would change when somebody restarts it with more memory, and old keepers would count it as a lost server, and spend the room that they keep for one. |
| **A drained server, with a mark in place of its memory** | Chosen. Old keepers leave it empty and go on as before, with etcd's vote. So the voter can be added first, the group can fail over at every step, and it can roll back. In the new code, every test of `draining` that means "takes no data" is right as it stands. |

A view that an old keeper wrote lists etcd as voter 0. No member has that id, so it is simply absent from each tally. The weights are the same, so a new keeper's majority meets every quorum that an old one can have used.
The next change of voters drops it. A group that has no voter yet goes on with the half that has the home, by the casting vote, and otherwise waits.

## How many, and where

The rule is that whatever the data survives must leave a majority. That is any `m` servers, and any `r` racks, where `r` follows from how the columns fall.

| weights | result |
|---|---|
| A vote for each server | 4+2 in zones of 5, 2 and 2 survives a zone, but the first zone is a majority. |
| A vote for each rack | 2+2 in racks of 2, 1 and 1 survives any two servers, but two of them are two racks of three. |
| One or the other, by the number of racks, as before | Neither suits 2+2 in racks of 3, 1 and 1 with a voter. |
| **No server over one vote, and no rack over `m/r`** | Chosen. If the total is over `2m`, both kinds of loss are a minority. The election takes the highest `r` for which it is. With `2m+1` racks that is one vote for each, as before. |

`Election.WithTheVotersThatItLacksAnyGroupOutvotesWhatItsDataSurvives` tries every way to put up to three spares' worth of servers into racks, for ten codes, against the real placement. It also shows that none of those with `k` above `m` needs a voter.

`create`, a new group, a drain and a removal are refused if they would leave a group short. A server that joins a group is never refused for it. A second rack makes 1+1 need a voter, but its data is safer than before, so the command only says so.

## The proof that went with the runs

The runs had a second job. When most voters had restarted or been given up, a keeper went on with the copies that were left [if the same etcd still had the view](bugs/stale-survivor-of-a-power-cut.md).
The same snapshot defeats that, and gives an old value.

| option | verdict |
|---|---|
| Keep the runs for this alone | It keeps nearly all the code, and the wrong answer. |
| Trust a keeper that has lived through it | It may have been paused while another had the shard. |
| **Always mark the view as unproven** | Chosen. The operator says `--keep-survivors`, or gives the shard up. |

So after a power cut that spares etcd, keys answer "unavailable" where they answered "lost", and a copy that survives the loss of most of its group waits for one command. That is beyond `m` losses. Within them it is
better than before, because half of a small group can now restart together with all of etcd, and need nobody.

The operator's word had been recorded by naming etcd's new runs. It is now recorded by making the survivors the only voters. A flag in the view would not do, since an old copy of etcd could show that flag again after the survivors had fallen behind.

**What that broke in the tests.** Three mutants that let too few voters pass for a quorum were no longer caught, because the keeper then doubted its view and stopped anyway. They now take that doubt out too.
Seed 11339 of that day had 1+1 in three racks. One rack was dropped for its silence, so each server of the other two had a vote, and the larger of those then restarted. Its data survived, and the runs used to vouch for it.
That is a second loss before the group was whole, and two racks cannot outvote either one of them. Keeping a vote for the silent rack would help if it returns, and would stop the shard at the next single crash if it does not.
So the simulator now takes a rack for one crash only while `2m+1` racks have votes.

## What else ends

- [`spare-makes-a-small-group-weaker`](bugs/spare-makes-a-small-group-weaker.md). Four servers and a voter keep five votes when a spare comes and goes. Five servers without a voter are still short after a loss, as four are, and the runbook says to add one.
- [`slow-etcd-disk-stops-a-small-group`](bugs/slow-etcd-disk-stops-a-small-group.md). A small group's failover now makes the same calls as a large one's.

## Tests

`VotersModel` no longer lets a restore show at all. It finds no split with a voter, without one, or on the way from a view in which etcd votes, and it finds one as soon as etcd's vote is counted.
The story `EtcdGoesBackWhileAGroupWithoutItsVoterIsSplit` catches the mutant `etcd_votes`. Random runs draw voters, and split the servers while etcd goes back. `small-group-gets-its-voter` upgrades real processes of 0.3.1.

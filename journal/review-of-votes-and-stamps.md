# A review of the voters and the stamps

This was an attempt to break [the votes of a small group](votes-of-a-small-group.md) and [stamps as leases](stamps-are-leases.md), by a model that had written neither. It read the changes, and wrote a story for each suspicion.

## What broke

Every earlier story restored servers only. But a keeper can share a server's machine, and then goes back with it, clocks and loopback connection too. The simulator cannot copy a process, so in these stories one keeper stands still while another plays the part that is undone.
Each failed in 10 of 10 seeds before its fix. None was tried with real processes.

| story | what happened | fix |
|---|---|---|
| `AHomeGoesBackWithAKeeper` | The restored keeper's stamps rose, so a client believed them. Its connection had lain idle since the snapshot, so it compared nothing, and read an old value. | A comparison holds only while the client has the servers in view. That costs an idle client one more message to each copy, and a busy one nothing. |
| The same | The keeper and the server shared a slow clock, and status said "not serving" for good. | Status calls a stamp old only if the server's clock does too. |
| `AHomeGoesBackWithAKeeperAndStaysApart` | Cut off for 20 s, the attendant raised the count past the witnesses', and the write was lost for good. | It raises a count only with more racks in view than may be lost. |
| `AKeeperGoesBack`, and `WithTheHome` | The keeper took its servers over again in the same term, and overwrote stripes by its old segment table. Nothing in the stamps brought this in, so older releases probably have it too. | A worker that has lost a copy and most voters reads the shard afresh. |
| `AServerReturnsToItsAddressAsTheHomeRestarts` | A server that had changed its address counted as restarted. With one real crash that was most of the voters, and the view stayed unproven. etcd's runs used to vouch for it. | A member that was last seen at another address is only missing. |

Seeds 20414 and 20614 of that day gave old values too. A client took a stamp that had risen for a keeper's visit, although it came from a later snapshot than the client had last seen. One had a slow clock, and the other met two restores. A rise now counts only on one connection.

The step for a silent copy was `tessera drain`, which is refused in a group with no spare. The stories had edited the spec directly. It is now `accept-loss --switched-off`.

**Options for the restored keeper.** A counter in the owner word would show the restore for certain, but needs a new format. A new term needs etcd, and a pause of all servers must pass without it. Reading afresh needs neither, and costs a resize that is under way.
My first rule asked only whether most voters had been lost. It forgot a client's call for growth in `ASegmentIsOutOfReachWhenTheIndexMustGrow`, where the copies had stayed. If they all stay connected, they have gone back too or nothing has.

**Left open.** `moved-server-counts-as-gone`: the last case, if the keeper has yet to see the server at its new address. The mark "unproven" should end when the voters return, but by then the view has other voters.

**A limit.** A keeper that goes back with all of a shard's copies stamps them until it has read etcd. To itself it looks like a keeper in an outage of etcd, which must go on stamping. To a client it looks like a cluster with slow clocks.

## The fault tests that the two changes altered

| test | verdict |
|---|---|
| The simulator's crash budget | Seed 11339 was a second loss at `m` = 1, so the old budget was wrong. But the new one was too loose: after 2+2 in five racks had lost one, it crashed no second rack, which is promised. It now does, while that rack is among the first `m`. Promise 4 said too much, and now speaks of a whole group. |
| `waive_quorum`, and the stories that now call the operator | Rightly different. Each loses most voters, and nothing can prove the survivors current. Their other checks are unchanged. |
| The mutants `no_quorum` and `no_former_voters` | Weaker, since each now takes out two rules. `VotersModel` still takes the former voters out alone. |
| The scripts that were given a voter | As strict, but in every split the voter stayed with the half that went on, so the other half never had a quorum. `TheVoterChangesSidesAndEtcdGoesBack` adds that case, and passed at once. |
| `spare-makes-a-small-group-weaker` | Rightly different. Without a voter its symptom remains, which the manual states. |
| The deleted tests of etcd's runs, dates and vote, and of clients' raises | They tested what is gone. The stories of restores moved to `lapse_stories.cpp`, and ask for more. |
| `slow-etcd-disk-stops-a-small-group` | Its README line is back, for groups of any size. |
| The scripts that now read through a gateway, or allow "unavailable" under new keepers on an old etcd | Rightly different, because new clients now wait for a keeper. |
| `restore-undoes-a-crashed-clients-write`, `restart-after-an-unrecorded-move` | Weaker. On a slow machine they can pass without their fault. Stories cover the first. |

## What held, by reading only

The weights of racks with servers down, at 4+2 in three even or uneven zones. Survivors as the only voters, against an old copy of etcd. Keepers of both releases in turn, with etcd's vote in the view. Each test of `draining`, for a voter.
A write's shortcut between the end of a lapse and the replay. The lapses in the epoch word, as 0.3.1 reads them. Two keepers that stamp by different clocks.

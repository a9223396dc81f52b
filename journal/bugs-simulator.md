# Bugs that the simulator found

The store's first version passed 40 of 40 seeds without faults, and failed at least 15 of the first 300 with them. Seeds
change with the code, so none is given: the stories in `tests/sim` keep the cases.

## Lost data or wrong answers

| bug | found by | fix | story |
|---|---|---|---|
| With a server paused, a segment put two columns on another. One crash then lost it. | Never whole again, about 1 seed in 30 | Segments get a smaller `k`: see [narrow-segments.md](narrow-segments.md). | `OneIsPausedWhileStripesAreWrittenAndAnotherCrashes` |
| A paused server's block was rebuilt beside another of its segment, and forgotten. | Reading the code after that | Never rebuild onto such a server. | `OneIsPausedWhileBlocksAreRebuiltAndAnotherCrashes` |
| Columns also shared a server when the others were full. | Reading the code | Narrow, or wait. | none |
| A failover during a planned move left the home and its only standby on one server. | Index lost, 1 seed in 7,000 | Count servers, not copies. | `AllButTheHomeAreCutOffDuringAPlannedMove` |
| A failover put the new standby in the heir's rack. | Index lost, 3 in 7,000 | Rank by the copies that are left. | `AFailoverKeepsTheCopiesInDifferentRacks` |
| Without etcd, a keeper that reached few servers put two columns in one rack. | Segment lost, 1 in 300 of `full` | Wait while the view names a better server. | none |
| The cleaner narrowed wide segments until the segment table was full. | Folding stopped for good, 1 in 300 of `full` | Narrow only while entries are spare. | none |
| etcd lost its disk before a shard had moved to its new group, and the keeper created the shard again, empty. | A log that was never folded, 1 in 3,500 | Ask every group before creating a shard. | `EtcdIsLostBeforeAShardHasMovedToItsNewGroup` |
| A keeper died after recording a rebuilt block on the home alone. Status said whole, and two more crashes lost a segment. | Never whole again, 1 in 25,000 | Standbys first. | `AKeeperDiesAsItRecordsARebuiltBlock`, `TheStandbyIsSlowToRecordARebuiltBlock` |
| The commit that began a move dropped the old group's empty servers. Its reply was lost, and the keeper folded onto them. No crash was needed. | Never whole again, 1 in 25,000 | Drop only what the committed view no longer uses. | `TheReplyIsLostToTheCommitThatStartsAMove` |
| Status could call a server drained while one shard had not heard of the drain. | Reading the code after that | It holds data until all have. | none |
| A slow write whose own expiry passed on the way wrote nothing, so its value vanished early. | The checker, 1 in 8,000 seeds of `changes` | Judge by the clock at the write's start. | `AValueExpiresWhileItsPutIsSlow` |
| A keeper published a view just after recover-etcd had stored another under that revision, and a member's id then named two servers. | A slot without its record, 1 in 8,000 seeds of `changes` | Recovery does not raise the revision. | none |
| Claims under a restored etcd raised a stale view's revision until it passed for the servers' newer one. | Reading the code | Compare epoch and term too. | none |

## Stalls and leaks

| bug | found by | fix |
|---|---|---|
| An interrupted move left a record in two places, and cleaning copied both for ever: 165,000 segments in one run. | Logs that never drained; a profile | Copy only the one that the live slot points at. |
| Folding took the last segment, and the cleaner could never make room. | Requests that never ended | Folding leaves a reserve, and cleaning may reopen a segment. |
| Cleaning took the segment table's last entry and was interrupted. Folding reopened that segment and filled it, and nothing could be freed again. | A write that outlasted its deadline, in one seed of the `full` profile; a print of who wrote to which segment | Folding reopens nothing while the table is full (`FoldingLeavesTheLastSegmentToCleaning`). Sparing every kind of reserve would also stop folds while servers are out, and was not tried. |
| A worker spun inside one turn while a block waited to be moved. | The CPU limit | It always lets a turn pass. |
| A dropped copy was never freed: after a move that added none, and when its server came back while etcd was away. | The count of extents | Sweep after every new view. |
| A server that went silent while the index grew counted as full. | A false `TESSERA_FULL` | Survey first. |
| A cleaned segment with a lost column was erased on the home alone. An heir brought it back, unreadable, and the cluster was never whole again. | 1 in 1,500 seeds of `changes` | Erase on the standbys first: `TheStandbyIsSlowToEraseACleanedSegment`. |
| recover-etcd waited for ever for servers that had just been drained and removed. | Changes that never ended | It does not count them. |
| After etcd was restored, keepers ignored edits of the spec, or were deposed for ever without saying why. | Changes that never ended | Recovery always jumps the serial and the term. |

## The first million seeds

On c2e9cf7, 38 of 1,008,000 seeds failed. None gave a wrong answer.

| cause | fix | story |
|---|---|---|
| A keeper died with a segment half added or half erased. It later lost its servers, and though nothing used it, the cluster was never whole. | Unreadable segments that no slot points into are freed. | `ASegmentThatWasNeverUsedLosesItsServers` |
| A second `recover-etcd` brought back a spec without a new group. The keeper forgot those servers, and the shard's data with them. | A keeper ignores a spec that lacks a server with its data. | `TheSpecLosesServersThatHoldData` |
| After etcd was restored, a keeper that reached only a dropped server went back to an old view. | It compares with the view that it had. | `TheSameKeeperReachesOnlyServersThatMissedAFailover` |
| Status said whole while a moved block was recorded only on the standbys. | Status reads every copy's table. | `AMovedBlockIsRecordedOnlyOnTheStandby` |

**Wrong guess.** That a keeper should take no shard while a copy and more than `m` servers are unheard. It made 4,400 of the next
million seeds fail, because the loss of one rack looks just like that. It was taken out again.

A real-process test then showed a get that reported its key as lost. The likely cause was another key with the same fingerprint,
whose record was lost and came first. A get now looks at the remaining slots.

## The next millions

Each round fixed what the last had found. From the third on, the operator also restores later copies of etcd.

| commit | seeds of every profile that failed, of 1,008,000 | of `changes` alone | of `full` alone |
|---|---|---|---|
| b23dc63 | 36 | | |
| 5258c7e | 8 | 7 of 192,000 | |
| between 5258c7e and 955351b | 3 | 3 of 480,000 | |
| 955351b | 2 | 5 of 720,000 | 7 of 144,000 |
| 17c10bb | 3 | 5 of 720,000 | 1 of about 130,000 |
| 0c2a954 | 2 | 1 of 336,000 | |
| 48b84d5 | 0 | 0 of 288,000 | |

[etcd-goes-back.md](etcd-goes-back.md) has the bugs of a restored etcd. The others:

| bug | fix | story |
|---|---|---|
| **A get returned a value that was never published**, in one seed of several million. A replay gave out a dead record's number again. That record still lay at the address that a reader remembered, and passed the checks of slot and version. | Bytes from a remembered address count only if the slot is still at the remembered version. | `ADeadRecordWithTheLiveNumberLiesAtARememberedAddress` |
| **Index lost.** A failover's connection to the other rack broke, and it settled for the home's. | A broken connection is no reason to share a rack. | `AFailoverLosesTouchWithTheOnlyOtherRack` |
| **Shard lost.** Status had read no view of a silent group, found nothing on its servers, and called them drained. | A shard whose view is unread may be anywhere. | `AGroupIsOutOfReachWhileItIsDrained` |
| **Index lost.** A drained server became the standby of last resort just before the operator stopped it. | It leaves the view once it is empty, and only then counts as drained. | `ADrainedServerIsTheOnlySpare` |
| **Segment lost.** A block moved into the rack of another whose server was only paused. | A server that is down still counts for its rack. | `ABlockIsPlacedWhileAnotherIsOutOfReach` |
| **Segment lost.** The home went silent while status read it, and the standby's table alone looked whole. | Every copy's table must have been read. | `TheHomeGoesSilentWhileStatusReadsIt` |
| A failed take overlapped another chunk. Once logs were given in parallel, its stale bytes overwrote that chunk's mended ones on a standby. | Give only the units that a chunk holds. | `ATakeThatFailedOverlapsARecordThatOnlyTheHomeHasWhole` |
| Each interrupted failover left a copy behind, until no server had room for one. Only a serving shard swept. | A failover frees them first. | `AFailoverIsInterruptedAgainAndAgain` |
| The segment table overflowed, and nothing could be folded again: puts that waited for the log went in after the shard was full, and each new keeper cleared the flag. | Such puts plan again, the flag is inherited, and folding may reopen a segment. | `AShardFillsWhilePutsWaitForTheLog`, `AFullShardGetsANewKeeper` |
| A keeper that was paused while it moved a block then rested for twice the pause. | The rest is at most 2 s. | `AKeeperSleepsWhileItMovesABlockBehindALongLog` |
| A false `TESSERA_FULL` while a shard's new group was out of reach. | That room is unknown, not zero. | `AShardIsToMoveToAGroupThatIsOutOfReach` |
| Unknown outcomes with no fault: a cut dropped replies that were yet to be sent. | They are sent, and then the notice. | `AClientIsCutWhileItsRepliesWait` |
| The same: a client hung up on a server that another shard had left. | Only on one that is down. | `AnotherShardLeavesTheServerOfAWrite` |
| A client slower than `open_chunk_ms` was cut before every write. | Cuts that recur wait up to eight times as long. | `AClientIsSlowAtEveryStep` |
| Unknown outcomes: a publish whose CAS was answered counted as unanswered, if the READ behind it was not. | The CAS's answer settles it. | `AConnectionEndsBehindACasThatSwapped`, `AConnectionEndsBehindACasThatWasBeaten` |
| With no fault, a put waited out its deadline behind a keeper that took 200 ms for each small fold. | A paced fold takes a third of the log. | `WritersOutrunAKeeperThatIsBoundByRoundTrips` |
| An unknown outcome with no replay: a client hung up on a write's home, because another shard held that server to be down. | It hangs up on another shard's home only if that stalls. | `AnotherShardHoldsTheHomeOfAWriteToBeDown`, `TheHomeThatOnlyAnotherShardHasDroppedIsSilent` |

The last was one seed of `changes` on 17c10bb, where a write ended as unknown 9 ms after the faults had stopped. The cause is inferred:
the story gave the same outcome before the fix, but that seed was not traced.

Two more concern a full segment table, and `tests/sim/keeper/segment_table_stories.cpp` has both. An interrupted cleaner could fill the last segment
itself, and then choose the same victim for ever. Review found that, and it now tries another. And in seed 271972 on 90a9a0d, 76 keepers in a row
left their segments nearly empty, and puts were refused as full with 4% of the room live. Such segments no longer count against the shard.
The deeper fix is for a new keeper to reopen its predecessor's segment. That was not built or measured: reopening is a last resort today, and would become the usual path.

Reading found two more stalls with a full table, which no seed had shown and stories now do. An interruption among the live slots split a victim's
records between it and the last segment, and neither could be emptied. More entries in reserve would only have taken more interruptions to use up,
and that was not built. Instead the victim takes its records back, which needs no room. With two victims split into one segment, that
still depends on the order in which they are tried. And a table that narrow segments had filled within the quota was not cleaned, while garbage was within its
share. Only 5 of 20,000 seeds take records back, so 4,000 were also run with that done after every interruption: 423 did, and none failed.

**Eased, not cured.** In 1 of 841,000 seeds (373929, shortly before c6d3c4c) a put passed its deadline with no fault. Six clients had queued
200 inserts behind round trips of 100 ms, and the index had to grow four times, with a fold between each two. A burst that is accepted can
always be larger than 10 s of work. The table has that seed's longest wait, and the mean over the 150 slowest of 9,000 `calm` seeds.

| change | that seed | the slowest seeds |
|---|---|---|
| None | over 10 s | 1.14 s |
| A slow keeper folds the whole log at once; not kept | 9.8 s | 1.14 s |
| No fold straight after a growth | 9.5 s | 1.11 s |
| **That, and the copies are cleared side by side** | 8.5 s | 0.99 s |

Clients now [refuse such a burst](log-overload.md#a-burst-that-outlasts-its-deadlines). That saves the writes that they accept, but the whole takes no less time.

The first form of that change also skipped the fold when growth had failed, so with etcd down nothing was folded. Review found it
(`TheIndexIsDueToGrowWhileEtcdIsDown`).

Three of the fixes had bugs of their own, which the next round found: a keeper that the servers would not vouch for never claimed
again, the wait for witnesses counted a member that status had never seen as up, and the new sweep freed a copy that the published view named.

**Wrong guess.** That the 16 seeds which never became whole had lost nothing. In at least two, the operator had stopped a group that
status wrongly called drained.

## The million on 97f6fae

Five of 1,008,000 seeds failed.

| seed | what went wrong | fix | test |
|---|---|---|---|
| 202625 | **An acknowledged write was lost.** A standby kept a folded chunk's first entry and freed the rest. As the home, it took another writer's bytes there for damage, and wrote off every record in the chunk's units. A hand-over had marked such entries only on the other copies. | Every reader of chunks goes by one rule, and only a chunk's own units are written off. | `AFoldedChunksSecondUnitIsTaken` |
| 23871, 832446 | A move that left a group half-way wrote a second record of its pause, beside a failover that had begun meanwhile. No pause was longer for it. | It keeps the first. | `Pause.IsOneRecord*` |
| 589167 | **Not cured.** On a link of 40 KB a second, 50 requests took two seconds a round, and the index grew about as often, which restarts them. | A batch of gets splits after two epochs, and its gets then ended in time. A put of that seed still did not. | None |
| 469662 | **Not cured.** On such a link, the last of 40 puts was applied 10.006 s after its first try, having been refused as busy. The seed allows bursts of 4 KiB, and passes with the default of 1 MiB. | | |

The first was older than the changes that these seeds were run for. It had survived every earlier million.

## Faults of the test itself

| fault | change |
|---|---|
| The checker took an update's function to have refused, when it had run in an earlier attempt and the condition failed in the last. | Such a conflict constrains nothing. |
| The checker called seed 740 of `races` not linearizable, though an order existed. It resumed a position's list of moves at the wrong place, and skipped one. That could only raise a false alarm. | The short list is always the start of the full one. |
| The checker gave up on 1 seed in 150, and then on 1 in 20,000. | Ten times the steps, and a bound on one key's open writes. |
| Any unknown outcome after healing failed the run, although a planned change of home can cause one. | Excused only if a replay of the key's own shard overlapped the request, and later writes hid its fate. |
| `TESSERA_FULL` failed the run while more than `m` servers were down. | Excused under faults in such runs. |
| The last crash could take all of a group that no view had heard of yet. | It counts against every shard. |
| A commit that was on its way to etcd was applied by the etcd that replaced it. | Such requests are lost. |
| An idle client outlived every server in its configuration. | The operator gives it the new list. |
| The first limit on crashes asked for `m` after writes to only two servers. | `n - 1`, as in docs/simulator.md. |
| A rack's crash was charged only for the server that was drawn, so a shard could lose `m + 1`. One of the 36 seeds on b23dc63 was this. | It is charged for all. |
| The operator took a server that status did not list yet for drained. `tessera drain` never did. | It waits. |
| The audit went by etcd's view when the home had a later one, whose commit etcd had lost. | It goes by the later. |
| Seed 7000577 on `f4e56fcd` said that an extent was used twice. Drafts had replaced a home that was cut off, and etcd had yet to store them, so the count of extents read the old home's table. The extent was free, its segment had been cleaned, and the view in force passed every audit. | The count waits until etcd has the epoch in force. `TheClusterRestsOnAHomeThatEtcdDoesNotKnow` failed in 20 of 20 seeds without that. |

## The first seeds on format 2

| seed | what went wrong | fix | test |
|---|---|---|---|
| 3000285 on e4ca128 | **A get returned an old value.** It read the lock on the anchor of its own client's transaction, and then took the client's word that the transaction had committed. A lock has no new value, so it returned the old one, although a later write to a checked key had already ended. | An anchor's intent is judged as it was seen, so the get waits and reads again. | `AnOwnerReadsItsAnchorAsItCommits` |
| 3004926 on e4ca128 | A failover took more than 10 s. A dead server's address had led to another server for a moment, and the prober kept that connection. When the next server at the address lost power, the probes were still answered. | While two addresses show one process, the prober dials both afresh every second. An address that led to a server outside the cluster is not covered. | `AServerDiesAtAnAddressThatOnceLedToAnother` |
| 3004323 on e4ca128 | A fault of the test. A restarted server was taken in under an address that the spec puts in another rack, so both blocks of a segment lay in one real rack, which then crashed. A keeper knows racks only from the spec. | Until the cluster is whole again, such a shard's crashes are counted by server. | |

Three earlier failures came from the number that a rehash gives out again: a wrong value, transactions with no serial order, and a checkpoint's slot that pointed at no record. Later
commits gave those seeds other runs, so they were replayed on the code that had failed. All three pass there with only the change of ece2379.

**Seed 3050769 on cdcfe5b lost a shard's index after one crash.** The dead home's address led to the standby, which came to count under it. When a new server started at that address, the standby's own
address was out of reach, so the keeper dropped the member as replaced. It came back as a new, empty one. The view now remembers the address that a member came from, and the member waits there
(`AServerLosesABorrowedAddressBeforeItsOwnHasAnswered`). Going by any address that has no member would have needed no new field, but a server that merely restarted could then take that place first.
A process that first joined under another's address is still forgotten, if it loses that one before the present keeper has met it at its own.

## Seeds that still fail on `35991e4`

Of about 103,000 new seeds on that commit, five fail. In each a request reaches its deadline, and none loses data or gives a wrong answer. Seed 5006259 is a starved transaction.

**Seeds 5013929 and 5059309 filled a shard for good.** etcd went away just after a failover, so the new standby never became complete, and the keeper had no checkpoint to count on. It took every
folded record for an overwrite, refused no put, and folded past the shard's quota until the segment table was full of live records. The log then filled too, and not even a delete could be logged.
Folding now passes the quota only while the count is exact (`AShardFillsUncountedAfter*`). Counting unknown records as new would have refused puts after each failover of a busy shard.

## Seeds from 6,000,000 on, starting at `090efd4`

| seed | what went wrong | fix | test |
|---|---|---|---|
| 6016754 | **One crash lost a shard's index.** A drained server answered at a dead server's address, joined as a new member, and became the standby. When it lost that address, no keeper looked for it at its own, because that one was drained. Status had said both "whole" and "drained". | A server's host says which entry of the spec is its own, as it already did for racks. A drained one joins under no address, and any other joins under its own if that answers. | `ADrainedServerAnswersAtADeadServersAddress` |
| 6015322, 6019670 | Memory leaked for good. A server came back from a snapshot that held extents of a shard which had since moved to another group. Only that shard may free them, and it never looked there again. | Keepers read each server's life beside the pulses. Every shard lists a restored server until it has swept it. | `ASnapshotHasExtentsOfAShardThatHasLeft` |
| 6304040, with `--profile changes` | **A server that had gone back to a snapshot was taken back with its old data.** Each server's witness word lay at its place in its group. While the server was down, a shard that spanned two groups stored another server's word in that place on every witness. Removing a server shifted the places in the same way. | A word lies wherever there is room, and a member's word is never replaced. A keeper also no longer raises the count of a server whose group its shard has left, since it may hold none of that server's witnesses. | `TheGroupChangesWhileARestoredServerIsOutOfReach`, `WitnessTable.*` |
| 6301268, with `--profile sizes` | Memory leaked for good. etcd had stored a view that let go of a server of another group, but the reply was lost. The purge went on under the old view, and took free extents there to wipe them. | A purge takes extents only where the shard may put data. | `APurgeRunsWhileAStrangersReleaseIsInDoubt` |
| 8 on `f49a060`, with `--profile changes` | An extent leaked for good. A shard that left a group let go of two members at one address, both down. One was displaced, but the other was only silent and had not been swept. | Only the displaced one is let go unswept. | `AShardLeavesTwoMembersAtOneAddress` |
| 6208284 | A fault of the test. An append that had been held up landed in reused memory after a restore, over a connection that had been used since the snapshot. A restored kernel would not accept those bytes. | A restore drops them. A connection that has been idle does survive, and is cut before the memory is reused. | `AnAppendArrivesAfterARestore` |

The leak could also have been closed by letting a neighbour free the extents. But a block's entry holds only its shard, so a late CAS of the neighbour could free an extent that the shard had taken again after moving back.
A first guess blamed the purge, which rewrites an idle shard every 3 s in those runs. The extra extents were all on the restored server.

Mutants that only a seed catches made the tests slow, and could have failed them, since each change to the code draws the runs afresh. `rewrite_lost_lock` was not caught in 15 CPU-minutes of seeds, and
`release_resent` and `absent_by_value` each took over 900 seeds. Stories now catch those three, `release_any`, `blind_free` and `no_overflow_read` in a few milliseconds.

The profile `fleet` showed two faults of the test itself. Seed 6101228 was taken for a loop because its 16 shards needed over 30 CPU-seconds, so that limit now applies to each simulated second.
In seed 6107650, 16 shards that each purged every 3 s were never all at rest, so their memory could not be counted. Such runs now turn purges off before the count.

## Seeds from 7,000,000 on

| seed | what went wrong | fix | test |
|---|---|---|---|
| 8138643, 8180415 on `570b626` | **Two restarts that `ok-to-stop` had cleared lost a segment.** The first server held a block whose move no table showed yet. | See [its entry](bugs/restart-after-an-unrecorded-move.md). | `ARestartFollowsOneThatTookAnUnrecordedBlock` |
| 8037047 on `570b626` | A fault of the test. An index was resized without etcd, and then five of six servers crashed while the sixth was cut off. etcd went on without that draft, and the shard was given up. The sixth returned with the draft before the new era had begun, so keepers asked for `recover-etcd`, which the operator of `losses` never ran. | It does so if, when the keeper raised the doubt, a server's memory had a later view than etcd, from a term that etcd had left behind. The seed then passes on that commit. A review found that any ordinary draft met the condition without its last part: a keeper that ignored drafts failed 3 of 200 seeds, and now fails 56. | |
| 7000096 on `4fcdf5a` | The same fault: that operator did not run `recover-etcd` when etcd was doubted. Here the server with the draft then crashed too. | The same, and the seed then passes on that commit. Looking at the servers only when the operator came round was too late for it. | |

## Seed 8043937 on `570b626`

A rack with the home died while the shard's keeper was refused by the standby, and the other keeper had only just restarted. Every key answered "lost" after 3 s, although the standby answered the client.
No data was lost, and status had been right to say "whole".

This is [`cut-off-keeper-says-lost-too-soon`](bugs/cut-off-keeper-says-lost-too-soon.md), which `09b41d1` fixed later. With only that commit's change to the client applied to `570b626`, the seed runs the same up to the
crash, and then passes: every key is read 3.5 s after it. The story `TheHomeDiesWhileItsKeeperMissesTheStandby` covers it.

The shard waited so long because the restarted keeper stood down too. The rack was more than `m` servers, so it compared heartbeats, and that of its own last run seemed to see better. `Heartbeat::answers` should show that a keeper
has been alive since the trouble began, but a count that is left from earlier trouble passes too. The new keeper took the shard once that lease had lapsed. That costs at most the lease of 4 s, so it was left as it is.

## Fixed seeds that failed as changes of code drew them afresh

Each ran on a commit that was later rebased, so the stories stand for them.

| seed | what went wrong | fix | test |
|---|---|---|---|
| 87 of several profiles | At 2+1 in racks `aabc`, rack a died. Before the keeper missed it, it dropped the silent b, and in the same commit gave each server of a a whole vote. No server heard of that view, but its quorum had restarted, so it was marked as unproven. | No voter gains weight in a commit that drops a member. The next commit follows an announcement to the voters as they were. | `ARackDiesJustBeforeAServerIsDropped` |
| 80 of `pipelines` | A dead server's address led to the home, and the view came to know the home by it. `ok-to-stop` found no member at the home's own address and cleared it, which stranded the shard. | It refuses an address whose server is up in a view under another. | `TheHomeIsKnownByADeadServersAddress` |
| 3 of `failovers` | While one standby awaited a replay and another was silent, each waiting get read the stamp again whenever any reading was answered. The backlog on that connection lasted for over 30 s. The first guess, a shrunken index, was wrong. | A reading that is under way serves them all. | `GetsWaitForOneStandbyWhileAnotherAwaitsAReplay` |
| 72 of `full` | **`move-finds-no-room`, [since fixed](bugs/full-shards-and-moves.md).** The move did not wait behind the shrinking index: it went on failing to allocate its copy after the last resize. The simulator's tiny parts take an extent each, so a copy filled over half of a server. | | |
| 91 of `full` | **`full-shard-cannot-clean`, [since fixed](bugs/full-shards-and-moves.md).** Only one narrow segment could be placed. The trace suggests that the cleaner filled it with half of a wide victim, found no more room, freed it, and began again, 630 times. Why the reserve was gone is not known. | | |

For seed 87 the keeper could have pinged the voters before each change of votes. That leaves the time of one commit open. The chosen rule costs one more commit, during which the racks keep their old weights.
`AFailoverLosesTouchWithTheOnlyOtherRack` loses a second rack just then, so its mutant lacked a quorum to do harm with. The story now has two voters more.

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

Two more concern a full segment table, and `tests/sim/table_stories.cpp` has both. An interrupted cleaner could fill the last segment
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

# Collections, and format 5

Of twelve open game backends, six need hashes or sets and five need sorted sets. With strings alone, a studio could not switch Valkey off.
This is about whole heads, and the first design of pages. [The pages as they were built](pages.md) differ from that.

## Where the type lies

Every string that 0.4.0 could store must stay that string, and no string may pass for a collection.

| option | why not, or what it costs |
|---|---|
| A header in the value, with an escape. An earlier build had this. | A string that was stored before the upgrade can start with the header. Every path that writes strings must also escape, and a review of that build found one that would have dropped such a key. |
| A header that is drawn at the upgrade | A restore into another cluster would have to translate values. |
| Spare bits of the expiry, which every path carries already | One comparison without the mask would expire a key. |
| **An extension of the record** | The planner, intents, gets, scans and restores each carry one more byte. A plain string's record, slot and fast paths stay as they are. |

The extension also has the type of an intent's value. Hiding that in the guard would have let a restore of 0.4.0 read such a value as absent. With a tag that it does not know, it refuses the file.

The first try took the type from the decoded guard. A transaction's reads skip that decoding for records that are not pending, so they showed heads to functions as strings. `ATypeMovesWithItsValue` caught it.

`tessera_request` and `tessera_result` cannot grow, because compiled programs hold arrays of them. So the gateway and restores mark their requests in `with_values`, and a get of a head fails with the type in `counter`.
A new status was rejected: much code compares statuses by their order, and would have taken it for an outcome that is not definite.

## Hidden keys

A reserved prefix could equal a key that is already stored. A record's header has room for keys of 2,047 bytes and users get 1,024, so a longer key is free. It costs 1 KiB in each record, which is an eighth of a page of 8 KiB.

## The head

The earlier build decoded a collection into a list for each command. A run has a table of ends, so a read searches it in place, and a write copies the bytes on either side of its change.
A sorted set has no second order by member. Finding a member is one pass, which is of the order of fetching the head.

These are thousands a second from `benchmarks/collections.sh --threads 1`, with Valkey 9.1 first and no replica. The cluster, the gateway, Valkey and the load shared three cores of a machine whose load average was 113. Each cell has both of two runs.

| entries | command | one connection | 50 | 50, with pipelines of 16 |
|---|---|---|---|---|
| 100 | `HSET` | 56–73; 7.7–12 | 80–82; 46–62 | 360–457; 146–149 |
| 100 | `HGET` | 74–76; 22–23 | 84–89; 66–70 | 374–503; 333–410 |
| 100 | `ZINCRBY` | 53–62; 7.6–9.4 | 65–67; 33–37 | 186–223; 148–167 |
| 100 | `ZRANK` | 58–67; 23–34 | 61; 56–71 | 249–279; 311–332 |
| 100 | the top 100 | 18–19; 12–14 | 15–17; 14 | 20; 23–25 |
| 10,000 | `HSET` | 61–62; 1.0 | 63–99; 4.4–4.6 | 437–440; 5.6–6.8 |
| 10,000 | `HGET` | 33; 4.4–4.5 | 74–83; 29–32 | 372–491; 41–42 |
| 10,000 | `ZINCRBY` | 57–59; 1.9–2.3 | 60–78; 6.3–7.1 | 257–301; 9.5–9.7 |
| 10,000 | `ZRANK` | 43–46; 5.9–6.2 | 70–78; 18–21 | 299–316; 22–23 |
| 10,000 | the top 100 | 15–19; 3.8–4.0 | 15–17; 11–13 | 24–29; 23–26 |
| 100,000 hashes of one field | `HINCRBY` | 30–35; 6.6–6.7 | 57–71; 28–40 | 556–630; 76–84 |
| the same | `HGETALL` | 32–35; 12–13 | 94–98; 75–81 | 588–650; 273–291 |

An earlier run had `HSET` of 10,000 at 0.8, 2.8–3.7 and 5.6–6.2. So the goal of 10,000 writes a second of 10,000 rooms is missed, with one gateway, and eight were not tried. Each command copies the head, even where commands share a record. Pages are the cure.

Pipelined reads were at first slower than lone ones: 3.5 against 29 for `HGET` of 10,000, in one run. Each fetched the head, and then asked again to confirm its order. Reads of one key now share a fetch, and one that finds the version of the read before it is final. That alone gave the 41 above, and took `HGET` of 100 from 127 to 258–410.
The first form let them share an answer with no version, so 100 reads of an absent key took 2,375 µs, as an independent test found. They take 753 now.

One request at a time from `api_speed`, in µs on the same cores:

| interface | put of 16 bytes | `ZINCRBY` of 100 and of 10,000 | get | `ZRANK` of 100 and of 10,000 |
|---|---|---|---|---|
| C | 54 | 82, 566 | 18 | 27, 75 |
| C++, blocking | 56 | 74, 441 | 28 | 25, 66 |
| Python, blocking | 90 | 149, 577 | 44 | 76, 106 |
| Python, asyncio | 159 | 232, 801 | 88 | 123, 156 |

## Against Redis and Valkey

20,000 seeded commands give Redis 7.0's replies in CI, apart from the order of a hash or a set. Of Valkey's own tests of the four types, from its development branch, 664 pass and 37 fail. 155 of blocking commands were skipped.
Four failures are silent differences: ranges by name over unequal scores, which Redis leaves open. The others stop at a command, an option, a setting or a statistic that the gateway lacks.
They also showed that a bound may have leading spaces, and may not be empty.

## Pages

A prototype beat Valkey's pipelined rates at a million members: 233–270 against 132–154 for `ZADD`, and 376–518 against 264–280 for `ZRANK`. Its head held the latest 256 changes, and named levels of pages that never change. A removed score was an entry that counts minus one, so a rank was a sum over the levels.
A B+ tree would rewrite three leaves for each change, and a base with a log would make each game server load everything. The prototype's merges ran inline, and stalled commands for up to 680 ms.

A head of form 1 is to hold these, after its first byte. A page is a run, under the hidden key of the head's name, its id and the page's number.

| field | bytes |
|---|---|
| the id of this life of the key, which is random | 16 |
| the floor, and the next free number of a page | 4 each |
| the count of entries | 8 |
| a run of levels, newest first. Each has the numbers of its root pages, by name and by score, and its depth. | its size in 4, and that |
| a run of the latest changes, each an entry behind a byte that says whether it is added or removed | the rest |

A page above the leaves has, for each child, its number, the sum of its counts and its first entry. Since a page bears its head's name, a prefix chooses both for the archive or a restore. The price is that `RENAME` must copy the pages.

`tests/model/page_test.cpp` holds in 862,504 states with these rules, and breaks without any one:

1. A merge syncs its pages before the head names them.
2. It commits only if the head still names the levels that it has merged.
3. It syncs the head before it deletes those.
4. A sweeper raises the head's floor above a page, in the update that finds the page unnamed. No merge below the floor commits.
5. The sweeper syncs the head, even an absent one, before it deletes a page. Otherwise a power cut brings back a deleted head without its pages.
6. A reader that misses a page reads the head again before it answers "lost".
7. Each life of a key has a new id.

The model leaves out a head that shrinks back to form 0, `RENAME`, a restore to an earlier time, and whether orphans are ever found. `backup --scan` lists no pages, so it must refuse form 1.

## Where they meet other features

A collection is a value. The gateway changes it in an update or a transaction, and the library in `Planner::change`, so it has no path of its own to the servers.

| it meets | enforced by | test |
|---|---|---|
| A failover | the write's commit and the replay | `TwoListsChangeTogetherThroughAFailover`, `EachChangeAppliesOnceWhileTheHomeIsKilled` |
| Its client's death | the same, and the resolver. There is nothing beside the record. | `ATypeMovesWithItsValue` |
| An unknown outcome | the engine's abandoned records, and the gateway's ledger | `APushIsCutOffAtEachMessage`, `EveryCommand` |
| A request id | `Planner::attempt` | `APushWithAnIdIsCutOffAtEachMessage`, `APopOfNothingSpendsItsId` |
| The client's other requests | the key's one row | `KeepOneClientsChangesInOrder` |
| An intent | `Planner::pass_intent`, `Resolver::read_all` | `ATypeMovesWithItsValue`, `AreStepsOfTransactions` |
| Expiry | the planner's and the get's judgement of any record | `TakeIdsConditionsAndExpiries`. No wrong clock was tried. |
| A delete and a new life | `Planner::replace`, which sets the type with the value | `NoUserTakesAHeadForAString` |
| Folding, cleaning, a rehash, a split | Keepers carry extensions as they are. | Folding in that story and in `HiddenKeysLastUnseen`. The others were not tried. |
| The archive and backups | `KeyStates::add`, `resolved` in the cut, and the restore's put | `KeepTheirTypesInBothBackupsAndInTheArchive`, `old-etcd-cannot-take-collections-back`. No test restores a collection from an intent. |
| A loss | the lost slot, as for a string | `EveryCommand`, for repeats |
| A full cluster | `Planner::evaluate` lets a head shrink. | `AFullClusterStillReadsAndDeletesAndThenTakesWritesAgain` |
| No keeper, no etcd | It needs neither more than a put does. | |
| Programs of 0.4.0 | `Planner::check_format`, and the level's fence | `HeadsAndHiddenKeysWaitForTheUpgrade`, `upgrade-under-load` |
| The I/O thread and each binding | the one submit | `EveryKind`, `test_collections.py` |
| Encryption and rights | The words name no key but the request's. | |
| Ten times the size | A command's time grows with the collection, which is why a large one has pages. | `RefuseBadWordsAndOtherTypes` |

# Bugs found on real processes

None gave a wrong answer or lost an acknowledged write.

| what happened | cause | found by |
|---|---|---|
| Puts were refused as full, with 15 MB in a cluster of 3 GB. | A keeper whose connections had been cut read no server's extent table, and took that for no room. It kept the mark when it took its shards back. A quota is now kept until every server that is up has been read. | `Control.KeeperWakesAfterItsSuccessorHasFailedOver`. `tessera chaos --seed 2` met the same refusal, and has not since the fix. |
| A change of the "full" mark could be dropped. | `set_full` made the change on the right of an `&&`. | Reading the code for the bug above. |
| A cluster of 160 MiB servers refused puts as full for its first second. | The first layout put every index on two servers, because no server's size was known yet. The shards then moved. | `Space.TheMainJobWritesSeveralTimesTheMemory` |
| Over a slow link, four shards that failed over together paused for 1.7, 3.4, 5.2 and 7.2 s. | They raced for the same extents, and each loser found the winners' extents one round trip at a time. It now reads the table again. | `OneParityInTurn.NewHomeDiesBeforeItsIndexIsCopiedAndThePausedOneWakes` |
| With too many servers silent, a get ended as unavailable and not as lost. | It named the loss only after three searches, each of which waited for those servers. Two planned moves restarted it, and its deadline came first. | `TooManyServers.PauseAndEverythingReturns`, once moves took turns. |
| A transaction through the gateway could spend an item twice. | `WATCH` of an absent key asked only that it be absent at `EXEC`, though the client had read a value in between. The absent version of `if_changed` would catch more, but a hot neighbour in the bucket would then abort the transaction for ever. | An independent checker: 4 in 96,664 transactions. |

## Tests that were wrong

| test | wrong guess | now |
|---|---|---|
| `OneParity.*` | That a home holds blocks. With spare servers it holds none, so there was no rebuild to interrupt. | Every server is a home. `OneParityAmongBlockHolders.*` keeps the default layout. |
| `OneParityInTurn.*` | That the shards' index copies overlap in time. | It runs with one shard and with four, and waits for any shard. |
| `Scrub.DamagedCheckpoint*` | That an index is mostly zeros. Empty slots are salted, so it damaged two pages. | It finds index pages by their repeated words. |
| `Scrub.DamagedBlocks*` | That damage waits for the command. Readers report it, and the keeper may repair it first. | It damages twice: once for the command alone, and once for readers. |
| `Space.TheMainJob*` | That 128 MiB servers can start, and hold 100,000 keys. | The same keys, on 176 MiB servers. |
| The full-log benchmark | That records can fill a whole log. Small ones get three quarters. | It fills two thirds, and its load the rest. |

## What these tests do not catch

Six safety rules were taken out of a release build, one at a time, and the nearest tests run once.

| rule taken out | result |
|---|---|
| A get checks the standbys' epoch | Caught: a stale read in `StaleView.ClientsReachOnlyTheReplacedHome` |
| A dropped copy is kept until the index has been copied | Caught by `OneParityInTurn.*` |
| A write checks the epoch after logging; a client is cut; a keeper is cut; tombstones are folded | Not caught |

The relay does deliver late bytes, but whether they land on live data is left to chance. For such rules the evidence is
the simulator, whose memory is tiny and always being reused.

# Taking luck out of the simulator's tests

## The problem

Any change to the client or the keeper draws every seed afresh. CI plays ten seeds of each story, so a story that fails one seed in 20 fails four innocent changes in ten.
A mutant had ten seeds in which to be caught once. Fifteen stories were thought to be weak at that, and two were known to fail now and then.

## Measuring

`sim_test odds` plays each seed in a child process and prints the shares. At `d0f60f27` every pair of a story and its mutant played 20 seeds, and every story played 20. Later every story played 30 more.
That took about 12 minutes of two cores for each kind.

The guess about where the risk lay was wrong. Fifty pairs were chancy, and not fifteen, but most of them cost little: a catch in half the seeds fails one change in 1,000.
The large risks were stories that fail with no mutant, and ten of those were not known.

| kind | what was found |
|---|---|
| Stories that fail | The first table below |
| Mutants with a story | The second table |
| Mutants that seeds hunt | The rarest is `words_tear`, at about one seed in 400. Then come `doubt_once`, at one in 55, and `no_recheck`, at one in 35. All have 5,000 seeds, so they were left alone. |
| Probes | Some story reached each in 20 seeds of 20, but for two about inserts, which are left to the random seeds. |
| Open bugs | Three stories show theirs in 10% to 50% of seeds, and have 200. They were left alone. |

## Stories that failed

| story | before | after | cause and change |
|---|---|---|---|
| Ten in `copy_stories.cpp` | 95 of 100 | 100 of 100 | `Player` sent its first sync when etcd had the spec and the homes had not. It now waits for the homes. The figures are of `TheBetterArchiveIsSilent`. |
| `SlotsDriftAwayFromTheirAnchors` | 91 of 100 | 200 of 200 | The absent key had no neighbour in some seeds, and now shares the buckets of a live one. That gave 96. The rest was a bug in the story: it zeroed the anchors as one range, and the numbers of slots have gaps. |
| `TheIndexFillsToItsLastSlots` | 97 of 100 | 200 of 200 | Of 264 keys, 228 to 248 found one of the 256 slots, and the limit of 231 lay inside that spread. **The limit is replaced.** Each refused key must now have all three of its buckets full, and of 320 keys 236 must fit, where 242 to 256 did. A put gets 5 ms and not 20, because the servers stop serving soon after the keeper's death. |
| `AHomeIsToBeAStandbyAndHasNoRoomForASecondCopy` | 298 of 300 | 600 of 600 | It took for granted that shard 1 is the one to move. It now asks the same of whichever shard does. |
| The three `…MeetsAGarbledSlot` | 999 of 1,000 | | The product was wrong: the client took a garbled slot for a lost one. `1a1a8ec8` mends that. |
| `EveryKeeperHelps` | 88 of 90 | 700 of 700 | The product was wrong: [a helper idled while another server had offers](bugs/helper-idles-beside-offers.md). |
| `LostPacketsAreNotTakenForOverload` | 399 of 400 | **open** | A client with 79 gets in flight was refused. By the code, a run of lost packets can pass for a standing queue in `Backlogs`. |

The last two looked like faults of the product, so their stories are as they were.

## Mutants

The shares before are of 20 seeds, and those after of 20 to 60. Each changed story also passed 30 to 200 seeds with no mutant.

A coin in the story chose between two cases, of which one shows the harm. Both cases are now played in every seed.

| mutant | before | after | change |
|---|---|---|---|
| `failover_drops_guarded` | 55% | 100% | The later crashes are a story of their own. |
| `expiry_at_begin` | 45% | 100% | Each order of the late requests is a story. |
| `missed_groups_have_no_say` | 55% | 100% | Opening during the cut is a story. |
| `fold_outruns_listed_stream` | 55% | 100% | The short and the long outage are two stories. |
| `life_from_before_the_test` | 50% | 93% | Each form waits both for 60 ms and for 500. |
| `refusal_overtakes_doubt` | 55% | 100% | It plays both ends of the doubt, with the refused key in each shard. The coin was not the cause: the key's hash was. |

The story now forces what it had left to the hash or to timing.

| mutant | before | after | change |
|---|---|---|---|
| `queues_grow_freely` | 20% | 100% | A new story halves the link, and accepted requests then miss their deadlines. The old one stays, with no mutant. |
| `scrub_without_a_checkpoint` | 10% | 100% | The keeper is paused, so that it learns of the death and of the request at once. A slow link to the new standby gave 0%, and with no standby the shard does not scrub. |
| `replay_in_free_units` | 45% | 100% | It also checks the slots straight after the replay. Pausing the keeper while others wrote gave 60%. |
| `any_checked_entry` | 75% | 100% | A second story clears the bit that marks an entry as unknown. |
| `counter_trusts_old_tag` | 75% | 100% | The message is held 20 ms beyond the answer, so that the write behind it ends in doubt too. |
| `erase_spares_tally` | 60% | 100% | In a second story a rival erases first, so that the addition never lands. Waiting after the thaw gave 0%, and broken connections 80%. |
| `one_wait_list_at_a_time` | 70% | 100% | The keys lie in all four shards, and every head start is tried. |
| `lost_in_one_table` | 65% | 97% | It asks for twelve keys that the lost slot might have held. |
| `lease_in_a_pause` | 65% | 100% | The lease is 300 ms and not 100. |
| `no_overflow_read` | 85% | 96% | More keys are offered, as above. |
| `shards_are_alike`, `growth_before_cleaning` | 50%, 80% | 100%, 90% | The mutant often ended the story in a wait, which counts as no harm. Those waits are now expectations, and none is longer. |
| `scan_ignores_rehash` | 45% | 100% | Its story went with level 3, and the new one holds the cursor by hand. |

The story tries more places or instants.

| mutant | before | after | change |
|---|---|---|---|
| `scan_ignores_restore` | 45% | 96% | Twelve scans stop at different pages, in place of one. |
| `scan_ignores_moves` | 45% | 90% | A scan stops at each of pages 10 to 87, in place of each twelfth up to 94. |
| `rivals_clock_is_exact` | 40% | 96% | It has 500 rounds and not 50. |
| `adopts_an_older_snapshot` | 80% | 93% | It takes 1,500 snapshots and not 600. |
| `prefixes_of_an_old_view` | 50% | 100% | Eight new traders try in turn. One trader that tried eight times gained nothing, because only its first try can lose the race. |
| `no_delete_is_a_finish` | 65% | 100% | It has 20 rounds and not 8, and judges both disks twice as often. |
| `cut_keeps_any_commit`, `cut_keeps_any_finish`, `sync_trusts_the_top` | 75%, 85%, 90% | 100% | It has 16 rounds and not 6, and judges both disks. Its limits grow with the rounds. |

These have a race that no story can decide from outside, or that was not traced. `raced` plays the story several times with other seeds, which forces nothing, but tries the real rule as often as the mutant.
Drawing other dice on a twin of the stage was tried first, and took `fold_waits_for_room` only from 53% to 73% in six plays.

| mutant | before | after | plays |
|---|---|---|---|
| `fold_waits_for_room` | 60% | 100% | 6 |
| `view_before_table` | 60% | 100% | 5 |
| `a_step_for_each_table` | 75% | 96% | 3 |
| `keeper_forgets_intents`, `commit_after_its_time` | 76% | 100% | 3 |
| `get_overtakes_unknown` | 75% | 100% | 3. A get and a snapshot are two stories, and each reads both keys. |
| `batches_share_a_number` | 60% | 96% | 2. The archiver is paused until the batches have arrived, which alone gave 80%. |

Four stories named a mutant that they caught in one seed of 20 or in none. CI had never asked them, because it played only the first story that named each. They no longer name it, and another story catches each:
`ASyncOutlivesEveryWitnessOfAnUnarchivedTrade`, `EverythingStopsAtAnyStep`, `ABystanderGoesBackIntoTheLastFold` and `AKeeperMissesTheDrainBeforeARemoval`.
About ten more mutants are caught in 90% to 95% of seeds, and were left alone.

## What CI demands

Every story that names a mutant now plays it. The demand must not itself be a lottery.

| rule | fails a story that catches in 90% | in 80% | in 50% |
|---|---|---|---|
| One catch in ten seeds, as before | never | never | 0.1% |
| All of ten | 65% | 89% | 100% |
| Six of ten | 0.2% | 3% | 62% |
| **Taken:** a catch gains a point, a miss loses two, and it needs four within 100 seeds | 5 in 10^11 | 0.03% | 85% |

The last also costs a sure story only four runs. On its first day it refused `scan_ignores_rehash` at 50 of 100, and the new `scrub_without_a_checkpoint` at 10 of 100.

Ten seeds cannot show that a story fails one in 50, and more would only move the lottery into CI. So the soak plays 50 fresh seeds of each story.

## What is left

Fifty seeds of a story miss a failure of one in 100 six times in ten, so more of those are likely. CI also plays about 1,900 random seeds, and at the last known rate of seven in 60,000 those fail one change in five.
`./run test quick` plays the very seeds that CI will, so such a failure shows before the merge.

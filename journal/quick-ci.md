# A quick CI in which every test counts

## The problem

CI took 32 minutes on 32 cores. Its stages ran one after another, and each left most cores idle while it linked or awaited its last test.
Fourteen of the minutes went to 405 scripts that could not fail it. Two of five submissions had failed by chance.

## Where the time went

All figures are from a machine whose load was 60 to 200, so they are processor seconds unless they say otherwise.

| one file, in seconds | parsing alone | release | asan | tsan | clang-tidy 19 | clang-tidy 22 |
|---|---|---|---|---|---|---|
| `src/client/routing/shard.cpp` | 3.1 | 5.2 | 8.8 | 4.8 | 17.0 | 4.3 |
| `src/keeper/space/group.cpp` | 2.0 | 3.0 | 4.1 | 3.0 | 11.3 | 4.1 |
| `tests/faults/crash_test.cpp` | 4.3 | 5.5 | 8.6 | | 15.9 | 3.7 |

So lint cost about as much as three builds, and half of a build was parsing.

| option | result |
|---|---|
| clang-tidy 22, which Debian 12 now has | **Taken.** It does not match its checks against the system's headers. It has every check that 19 ran, and five of its new ones are off. All of lint takes 2,800 s. |
| `-fdelayed-template-parsing` with clang-tidy 19 | 6.4 s in place of 11.3, and it would skip our own templates. |
| A plugin that limits clang-tidy 19 to our files, or unity builds | Not built. The first is what 22 does, and the second needs names that are unique across files. |
| Precompiled standard headers | **Taken**, for targets of four files or more. Lint runs without them, so it still finds a missing `#include`. A compiler cache turns them off. |
| One build for asan and fuzz | Not built. Coverage counters would slow the tests that watch the clock. |
| Tests on real processes beside builds of low priority | Not tried. They judge waits, and priority does not share out caches or the disk. |
| clang-tidy beside the tests on real processes, under `SCHED_IDLE` | **Taken** later, when CI had grown to 861 s. Before them it had taken about 100 s of the whole machine. It writes nothing, and the tests mostly sleep. |
| Three busy steps at once, and then one ctest for all real processes | **Taken.** The widest tests start first, because narrow ones otherwise take each core as it comes free. |

With these, the builds take 1,430 s for release, 1,640 for asan and 900 for tsan. Building and running both simulator stages took 3,650 s, of which about 500 were the hunt described below.
The tests on real processes reserve about 10,000 core-seconds. That gives some five minutes for each half on 32 cores.

## The scripts

Of 439 scripts on 2aa71e1, ten at a time, 427 gave the expected result. Nine lacked their Node packages in that build. They took 15,100 s, and 5,100 of processor.
So the soak runs one for every two cores, which ends at about the same time as the scripts of 16 minutes beside them. A script's marks stand in the script, so that no list is shared.

## Tests that failed by chance

**`MixesNoOldAndNewBytes/Home` was a fault of the product.** The first guess, in the journal, was starvation. But the test sets a silence of 3 s, and the keepers' pulses came every three fifths of a silence.
A survivor read the last pulse up to 1.8 s late, and its clock moved in steps of 1.8 s, so a lifetime of 6.2 s became 7.2. That gives the 9.0 s that had been seen, and left one second for the failover.
Pulses now come at least every 300 ms, which changes nothing at the default silence. The story `AKeeperDiesWithTheHomeWhereSilenceMayBeLong` allows 7 s. It failed most of its seeds before, and passes 300 now.
The cost is more pulses while the silence is stretched, and never more than by default.

**Mutants were a lottery.** A change of the code draws each run afresh, and a story has ten seeds to catch its mutant. Playing each story with up to 30 seeds showed which were weak:

| mutant | caught in | chance that a change fails its test | remedy |
|---|---|---|---|
| `one_probe` | 3 of 30 | 35% | A story that holds up one probe, and does not wait for random lag to do so |
| `estimate_drops_ids` | 6 of 30 | 11% | Its story should not throw dice for the case that shows the harm. |
| `scan_ignores_rehash` | 7 of 30 | 7% | Its story should span more rehashes. |
| `drop_saved_copy` | No story. Two hunts ended at seeds 184 and 1,466, and a third ran out of time. | A few percent | A story |

The first story for `drop_saved_copy` looked for the dangling checkpoint at once, and caught nothing, because the log still covers that slot. The harm comes when the home dies.
More seeds for each story would have hidden all this, and left the ten seeds that guard the real rule as blind as before.

**`crashing-keeper-keeps-shards`** starves a keeper of memory. In some runs that aborts it, and the harness took the script's own trigger for a crash.

**`Membership.DrainingAndRemovingTheHome…`** had [two causes](drain-test-on-one-core.md) on a starved core. Its last check no longer has 30,000 gets in flight at once. The put that rightly ends as unknown
after its client has been starved for 4 s can still fail it. `./run test` gives the test three cores of its own.

**`runbook-steps` and `accept-loss-takes-readable-keys`** each failed once in a run whose output is lost. Neither failed again in 65 runs, four of them with eight clusters on two cores.
The guess that the sleeps of `runbook-steps` were too short was wrong: its four steps that sleep pass without sleeping. The other script's set-up gave up after a stall of 2 s, where 10 s are promised, and now waits that long.
That this was its failure is a guess. The runner now keeps each script's output.

**Two open bugs can pass by chance,** which fails the soak: `slower-tick-inserts-reach-their-deadline` and `restore-of-lost-blocks-outgrows-its-index`.

## Taking fixes out

Of the commits between 7f6d071 and 2aa71e1, 51 could still be taken out of the product's code by a plain reverse patch. Ten were drawn at random. To save builds they went out in four sets, each of unrelated components,
and only the tests that name each fix ran. All ten were noticed.

| fix | what failed | in |
|---|---|---|
| 343e0d0 | `AReadOfEtcdsVoteTimesOut` and two more stories | test |
| 74d0f2d | `AKeeperThatLackedEtcdRelievesASlowOne` | test |
| 6bc3dbc | `ASlowWriterFillsHalfOfAnUnfoldedLog` | test |
| dee39c2 | `AMoveWaitsBehindAPutInDoubt` and one more story | test |
| 2df8c62 | `Limits.ABacklogThatIsRunningIsNotRefused` | test |
| 9c71b3a | A server under asan, killed by hand, wrote a report. Any report fails the stage, but the stage was not run. | test |
| c0bc84a | `busy-home-is-failed-over-as-slow` | soak |
| e107bfe | `io-thread-holds-results-for-ticks` | soak |
| adb2cc1 | `failed-allocation-forgets-unknown-writes` | soak |
| 0c3a0a9 | `small-group-accept-loss-lapses` | soak |

The last four could fail nothing before. The draw favours fixes whose lines nobody has changed since.

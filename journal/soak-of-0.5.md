# The soak's scripts before 0.5.0

**Problem.** The scripts that CI does not run had last run on `209b6c9d`. The rule of admission, the batches and the gateway's path were rewritten after that.

They ran on `e36ef23c`, twelve at once, on 32 cores with a load average of up to 180. All 20 long scripts passed, and 577 of the 588 others gave the expected result. None of the eleven showed a loss or a wrong answer.

[The rest of the soak](#the-rest-of-the-soak) ran on later commits.

## Load or regression

Each of nine ran again on four cores at a high priority, and all but one in turn with 0.4.0. **Every one of those runs gave the expected result, which hid two regressions.**
They showed only when both releases ran at the same moment on starved cores, with four to twelve clusters on four cores of the busy machine.

| script | in the soak | at a high priority | starved, with the runs that failed | finding |
|---|---|---|---|---|
| `slow-tick-inserts-reach-their-deadline` | 4,599 of 17,500 puts were refused | 3 of 3 passed | **10 of 12, and 0 of 8 with 0.4.0** | A regression |
| `drain-starves-a-ticking-game` | 7 writes failed | 3 of 3 passed | **11 of 34, and 3 of 34 with 0.4.0** | Probably a regression |
| `busy-mgets-time-out` | 193 commands failed | 3 of 3 passed | 14 of 22, and 13 of 22 | Load |
| `burst-of-transactions-all-fail` | 318 saves failed | 3 of 3 passed | 0 of 4, and 1 of 4 | Load |
| `python-new-saves-starve-held-ones` | A save took 13.5 s | 3 of 3 passed | 0 of 4, and 0 of 4 | Load |
| `unanswered-fence-stops-growth-without-etcd` | Puts stopped at 128,300 keys | 3 of 3 passed | 0 of 8, and 1 of 8 | Load. The loader gives up after 2 s, and in 0.4.0's run the index seems to have taken longer to grow. |
| `restart-after-an-unrecorded-move` | No verdict | 3 of 3 passed | | Load. The keepers had not yet taken up the drain. |
| `slow-link-fills-the-cluster` | No verdict | 2 of 2 passed | | Load. A link counts as slow only if another is eight times as fast. |
| `one-place-fills-its-whole-group`, which is open | It passed | Both releases showed the bug twice | | Chance |

`upgrade-from-first-release` and `upgrade-from-second-release` failed because `92a61f03` had taken the changelog out of the message that a cluster of 0.1 or 0.2 gets. `f47d2ded` put it back.
The second script then met a crash: a restore that came right after `create` divided by the geometry of a shard that no keeper had published yet. A restore now waits for every shard's view, as a cold start does. `restore-meets-an-unpublished-shard` showed the crash in 2 of 8 runs, and in none of 8 with the fix.

## The two regressions are open

No accepted put of the slow poller failed. The guess was that a wake-up which is 10 ms late takes away the excuse for a tick of 600 ms, in `RequestBudget::note_overslept`.
A trial counted such a wake-up only if it explained a quarter of the absence. It still refused puts in 4 of 8 runs, beside 3 of 4 without it, and was not kept. In one run with the trial, the allowance refused them from the fifth tick on, with about 1,500 in flight. So its rule for a shard that has ended nothing yet is the next suspect.

The drain's failures were not traced. Nine more runs of each release, with that trial, gave 3 and 1. A suspect is `LateServers::follow_common_queue`, which may take a slow poller's tick for a queue, and then lets a step wait for up to 250 ms.

## Three checks that had become weaker

A review found that [the rule of admission](one-admission.md) had loosened three stories. A tick now counts as held if it has not left after 1 ms, and not 11.

- `LostPacketsAreNotTakenForOverload` keeps its limit of 30 ticks in 2,000. It passed 2,000 seeds, and the worst of 300 had 20.
- `OneStallHoldsNothingBack` is back. The old story's stall caused a failover, in which a tick has nowhere to go, so one story has a stall with no failover, and one counts the ticks after a failover.
- `AFullBatchIsNotHeld` is back. At first it failed in 22 of 100 seeds, because any step waits for the replies to the last, here for up to 110 ms. By its code 0.4.0 waited so too, and its story did not count that.
  So the story starts each batch when no reply is owed. To let a full batch pass an unanswered step would change the gateway's busiest path, and was not tried.

With steps that wait although nothing is owed, the stories of a stall and of a full batch all fail in some of 20 seeds.

## A put that waited past its deadline

The same review suspected that nothing kept a put's wait for its rival within its deadline. That was so: after a first round of 7 ms, one stalled rival failed a put with a timeout of 160 ms, in 100 of 100 seeds.
A put now waits for at most half its time, and then writes its own record. The story is `AWaiterGivesUpBeforeItsDeadline`, with the mutant `waiter_ignores_deadline`.

## The rest of the soak

The parts ran one by one, and all but the last quiet scripts beside other work. `7d88883e` has the release's source. The soak's fresh seeds of the stories did not run.

| part | commit | result |
|---|---|---|
| `chaos` at 4+1 and at 4+2, for 600 s each | `31ad4b06` | Both passed, with 14.0 million operations and 797 faults. The longest wait was 5.1 s. |
| `chaos --trades` | `31ad4b06` | It passed, with 3.0 million trades and 308 faults. |
| 301 scripts on upgrades, restores, losses, etcd, keepers and room | `7d88883e` | 299 gave the expected result, and two gave no verdict. |
| A loaded cluster of 0.4.0 with an archive, rolled under faults | `7d88883e` | 1.1 million operations and 6,469 synced orders were right. In a second roll, with a rollback and dead homes, none of 1.3 million requests failed. |
| The data of 0.1, 0.2, 0.3 and the first build of 0.4.0 | `7d88883e` | Every key came through. |
| The 15 quiet scripts | Four on `31ad4b06`, and the rest on `7d88883e` | Eleven passed. `first-batches-of-a-storm` and `large-shards` showed their open bugs, and `long-replay-never-ends` failed. `full-size-shard-waits` was stopped before its end. |
| `./run demo` from a fresh clone | `7d88883e` | None of 6.2 million operations failed, was wrong or was lost. |
| 36,000 fresh seeds, of the 100,000 that were wanted | 16,000 on `e36ef23c`, 10,000 on `31ad4b06` and 10,000 on `7d88883e` | None lost data or answered wrongly. Three made no progress, and all three fail on `e36ef23c` too. |

- Seed 7200003561 [is mended](bugs/seeds-that-make-no-progress.md). The other two are [known issues](../README.md#known-issues), described from their traces, and their causes were not looked for. They hold only until the source changes.
- `upgrade-of-an-overfull-cluster` took no puts for 30 s after its deletes in 2 of 23 runs, and in 1 of 12 with the keepers of `e36ef23c`. That is untraced. `accept-loss-deletes-repairable-key` could not find its slot once, and passed the next run.
- `long-replay-never-ends` failed alike with 0.4.0, because its set-up met `unwatched-crash-waits`. With a gateway as the witness it passed in 2 s, which is too soon for a long replay. So it now fills the log while folding is paused, and requires 1 GiB there. It passed its one run, after 20 s.

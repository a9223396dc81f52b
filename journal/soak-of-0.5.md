# The soak's scripts before 0.5.0

**Problem.** The scripts that CI does not run had last run on `209b6c9d`. The rule of admission, the batches and the gateway's path were rewritten after that.

They ran on `e36ef23c`, twelve at once, on 32 cores with a load average of up to 180. All 20 long scripts passed, and 577 of the 588 others gave the expected result. None of the eleven showed a loss or a wrong answer.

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

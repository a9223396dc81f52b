# `seeds-that-make-no-progress`

**Found by** the simulator at `1b1f6bc5`, and the last two at `59e0b47a` and `31ad4b06`. No answer was wrong in any of them. Each was traced at a commit where it still fails, because a later one only gives it another run.

## A dead server got a vote (94024299 and 94042430)

**How it showed.** The cluster never became whole, and a shard waited for the operator after no more crashes than it had promised to survive.

**Cause.** A survey found a server up, and the commit that said so then waited for up to 1.9 s. Meanwhile that server died. The published view did not count on it, so status rightly called the cluster whole. The late view then listed it as up, and the next commit gave it a vote. With later crashes, the dead were a quorum.

**A wrong guess** was that the keeper had waited for etcd, and should survey again after that. In 94024299 it had waited for two servers that dropped large packets, inside the commit and after its view was fixed. The next survey would not have helped either. It kept the server as up, because a restarted one cannot be claimed without etcd, and a failing one is given some patience.

**Fix.** A member gets a vote only while the keeper holds it (`ShardTerm::as_electorate`). The view that lists it as up has then reached it, so any death that status could miss has ended the connection. At `209b6c9d`, 94024299 then runs the same up to the commit of that vote, and passes. The trace of 94042430 shows the same order of events, but the fix changes that run earlier.

**Test.** `AServerDiesBeforeItsReturnIsPublished` catches `votes_for_the_dead`.

## Placing a segment took cubic time (94034492)

**How it showed.** One simulated second took over 30 s of the processor. It looked like a loop of cleaning, but a count of the scheduler's steps found none.

**Cause.** `pick_member` asked `is_eligible` about each member for each column. While a shard changes groups, that worked out the working group each time, from every member's entry in the spec. With 32 servers and 16 shards, 82% of the time went to finding addresses in the spec. A real keeper pays that too, at each step of a shard that has helper threads.

**Fix.** Placement works the group out once for each column. With that change alone the seed passes at `209b6c9d`, in 54 s for the whole run. No test times it.

## A hidden commit had the wrong message (94025719)

A planned move replayed the log during a commit, and later writes hid its fate. The transaction changed only its anchor and had no request id, so no other key could show what had happened, and "unknown" was right. But the message said only that a fault had interrupted it. It now says that later writes hide the fate, as that of any other write does, and the simulator allows exactly that after a move.

## The simulator's operator ignored a justified doubt (94059992)

Five of six servers crashed, and with them most copies of some drafts. etcd went on to a later epoch from an older view. The sixth server then returned with the last draft, and the keeper rightly asked for `recover-etcd`.

The simulator's operator runs that only if the servers' memory bears the doubt out, and looked only for a view that is younger than etcd's. It now also accepts a draft that is past the revision from which etcd went on. With that change alone the seed runs the same at `1b1f6bc5` up to the operator's choice, and passes.

## The last copy moved unseen (2000001394)

**Cause.** The standby was known at a borrowed address, whose own server then returned. The home restarted, and the keeper had no descriptors with which to find the standby at its own address. It waits for such displaced voters, but did so only while it held one of the copies. So it marked the view as unproven, and the standby had lost its vote by the time it turned up.

**Fix.** It also waits while it holds any voter. Only with neither a copy nor a voter left does the loss look like a power cut. The cost is that of [`moved-server-counts-as-gone`](whole-too-early.md#moved-server-counts-as-gone).

**Test.** `TheStandbyMovesUnseenAsTheHomeRestarts` failed in 20 of 20 seeds without the fix, and passed 300 with it.

## A dead server took a silent one's vote (7200003561)

**How it showed.** At 2+1 on four servers, a shard waited for the operator although its home had a complete copy and enough blocks were left. The seed fails at `e36ef23c` too.

**Cause.** A server had moved to the address of one that had long been dead, and then fell silent. Of two members that were down at one address, the last to join counted as the one that was there. So the silent one counted as displaced, and its vote went to the dead one. After one crash the dead were a quorum, and the silent server had no say when it returned.

| option | verdict |
|---|---|
| **A member that goes down is listed after those that it had displaced** | Chosen. The format stays as it is, and the order changes only in this case. `settle_rack` went by that order, and now goes by ids. |
| A displaced voter keeps its vote while its successor is down | The view looks the same after an ordinary restart, where it would give the vote to the dead one. |
| The simulator counts a dropped server as a crash, as the first promise does | It would test less. Servers that are down keep their votes for just this case. |

**Test.** `AServerFallsSilentAtADeadOnesAddress` failed in 20 of 20 seeds without the fix, and passed 100 with it.

# `slow-etcd-disk-stops-a-small-group`

[Every group now has its own votes](../votes-of-a-small-group.md), which ends the reads that made a small group slower than a large one. The rest ended when [failovers ceased to wait for etcd](../failovers-without-etcd.md). What follows is from before that.

**Found by** a measurement for [`etcd-snapshot-that-keeps-time`](etcd-snapshot-that-keeps-time.md). 0.3.0 has it too.

**How it shows.** Each of etcd's syncs takes 500 ms, and half of a 2+2 group loses power. On a busy machine, service resumed after 8 to 13 s in most runs, and after 14 to 40 s in some. No answer was wrong.
A large group usually takes 5 to 7 s on such a disk, but took 10 to 14 s in 3 of 28 runs, and in 2 of 14 with 0.3.0. So `etcd-on-a-slow-disk.py` fails now and then too.

**Cause.** A failover that needs etcd's vote reads its view through every member, before and after its first commit. A read waits for the commits ahead of it, and on such a disk one call takes up to 3.5 s.
A commit is also sent again every 250 ms, which may add to etcd's queue.

**The part that is fixed.** In some of the longest runs a read passed its limit of 4 s on most members. The keeper then said that etcd had restarted, advised `recover-etcd --force --keep-survivors`, and began the failover again.
Now such a read is made up to three times, as long as every answer comes from a run that was expected. The keeper gives that advice at once only if it has seen another run, and otherwise after 10 s without etcd's vote. What counts as a vote is unchanged.

The first attempt repeated only the failover's own reads, and the keeper still missed the vote in 2 of 15 failovers. Its regular look for etcd's members had timed out too, and a failover goes by that until the next. With that look repeated as well,
it missed the vote in none of 40. They took 9 to 16 s, apart from three that took 21 to 34 s. Those began again for another reason, probably a commit that timed out.

**Cost.** If most members stop answering a keeper while another still serves it, the keeper notices up to 8 s later.

**Why the rest is not fixed.** The read after the commit is what keeps an old copy of etcd from voting twice, so it cannot go. Sending commits again less often would slow the failover that meets an election. `tessera status` reads
only once, so on such a disk it can still say that etcd has restarted.

**Tests.** The stories `AReadOfEtcdsVoteTimesOut`, `SeveralReadsOfEtcdsVoteTimeOut`, `ReadsOfEtcdsVoteGoOnTimingOut` and `ALookForEtcdsMembersTimesOut`. The script is expected to fail.

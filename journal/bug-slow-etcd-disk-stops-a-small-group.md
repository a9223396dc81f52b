# `slow-etcd-disk-stops-a-small-group`

It is open.

**Found by** a measurement for [`etcd-snapshot-that-keeps-time`](bug-etcd-snapshot-that-keeps-time.md). 0.3.0 has it too.

**How it shows.** Each of etcd's syncs takes 500 ms, and half of a 2+2 group loses power. On a busy machine, service resumed after 8 to 13 s in most runs, and after 14 to 40 s in some. No answer was wrong.
A large group usually takes 5 to 7 s on such a disk, but took 10 to 14 s in 3 of 28 runs, and in 2 of 14 with 0.3.0. So `etcd-on-a-slow-disk.py` fails now and then too.

**Cause.** A failover that needs etcd's vote reads its view through every member, before and after its first commit. A read waits for the commits ahead of it, and on such a disk one call takes up to 3.5 s.
In the longest runs the keeper found too few members with the view, said that etcd had restarted, and began the failover again. Probably a read had passed its limit of 4 s. A commit is also sent again every 250 ms, which may add to etcd's queue.

**Why it is not fixed.** The read after the commit is what keeps an old copy of etcd from voting twice, so it cannot go. Sending commits again less often would slow the failover that meets an election. Nothing was built.

**Test.** The script, which is expected to fail.

# `leaked-extents`

**Found by** the simulator at `285443c9`, whose check that no extent is leaked failed in two seeds. Neither had a leak.

**Seed 91011227** never came to rest, because an idle shard went on cleaning. That is the symptom of [`idle-shard-cleans-for-ever`](idle-shard-cleans-for-ever.md), which has been fixed since.

**Seed 4001856 was the simulator's mistake.** A server restarted while no keeper ran, and was then put back to a snapshot of its empty memory. It joined as a new member, as it should.
The audit took that member for one whose memory had gone back, and so left its three blocks out of the extents in use. A restore that changes no byte now marks nothing.
With such a rule in the audit alone, the seed passes at that commit.

**Test.** The story `AnEmptyServerGoesBackBeforeItJoins`.

# Placed keys, and shards that split

## The problem

The number of shards was fixed at creation. A shard addresses 512 GiB and a group needs a shard, so a cluster that was made with the defaults for 6 TB could never hold four times that. And a tick's keys fell into
every shard, so it took 33, 128 and 397 messages on 10, 40 and 160 servers. Both are about which shard has a key, so they were designed together.

## The mapping

The shards of a new cluster are its roots. A split halves a shard's slice of the hash: the parent keeps the lower half, and a child gets the upper half and the next free number. Shards split in the order of their
numbers, as the buckets of linear hashing do, so no list of shards has a gap (`format/slice.h`).

A key that ends in `{@N}` has the high bits of its hash replaced, so that it lies in shard `N mod shards` at every number of shards that the cluster can reach.

| option | why not |
|---|---|
| Redis's `{tag}` | Keys of existing programs would crowd into few shards. And a process with 20 tagged matches still visits 12 of 16 groups. |
| An option of each request | Every interface would need it, and a record would have to store it for scans, backups and keepers. |
| The library searches for a suffix that hashes to the right shard | It needs no format, but the keys scatter when they are restored under another seed. |
| **A suffix with a number** | Chosen. Prefixes stay free for scans, the archive and client libraries, and an ordinary key costs one comparison. |

The form counts only in a cluster that was created with it, since an older one may hold such a key elsewhere. A client's hints used the high half of the hash as a key's identity, and now use both halves.

A server's directory has a fixed place for each shard, and its addresses are never reused. So `create` reserves places for up to eight times the shards, which costs at most 0.4% of a server. A cluster from format 3 has none,
and cannot split. Its directory's last extent usually has the room, but a reader that knows only the region's header could not tell whether that holds views or users' data.

## How the data is divided

| option | why not |
|---|---|
| The child reads its parent's segments until cleaning has emptied them | Two keepers would share a segment, in rebuilds, scrubs, accepted losses and frees. |
| An empty child takes the keys over, a few tables at a time | Each step is a hand-over between two histories of views, and one worker must hold two terms. |
| The child starts as a clone, and each drops a half | It needs the shard's room twice. |
| **The parent sorts its data into halves, and then gives one away** | Chosen. All the long work is ordinary cleaning within one shard, and there is one hand-over. The price is that each doubling writes every record once. |

Only the last was built.

## The protocol

`tessera split` lengthens the spec's list of shards. Until it ends, a new shard belongs to its parent's group.

1. **Sort.** Folding and cleaning put the two halves' records into different segments, and a segment's entry names the slice that has all its keys. Cleaning takes each segment that is not sorted. If there is no room
   for another segment, a record goes to any, which is then unsorted again. The label and the count of stripes are one word.
2. **Align.** One rehash makes a part of the index begin in the middle.
3. **Wait** until the shard with the number before the child's has a view in etcd, all copies and blocks are in reach, no loss is being taken, and the group's permit for a planned move has come.
4. **Give.** Beside each copy the keeper takes extents for the child's tables and log. It marks those, the upper parts of the index and the upper half's blocks as gifts to the child, in the servers' extent tables.
   A gift belongs to the parent as long as the parent's view has yet to split.
5. **Fence and seal,** as for a rehash. Each copy's log and tables are then copied to the child's extents on the same server.
6. **Commit** the parent's view with half the slice, active. It holds the child's first view, which is the parent's fenced one with the other half. This commit is the split.
7. **Birth.** Once a quorum shows that view, the parent's keeper puts the child's first view in etcd, unless etcd has one. Until the child's worker has claimed it, [the parent's keeps it](bugs/split-waits-for-etcd.md).
8. The parent drops the child's first view when etcd has an active one.

Each side keeps its slots' numbers, salts, epochs and addresses. A frame of the other half names a slot that is not there, as after a rehash, so folds and replays pass over it. A segment of the other half is left out when a table is read.

The pause is that of the log, which is folded urgently during step 3. The keeper holds one part of the index, and a crash undoes one segment's cleaning or one rehash.

## What can go wrong

| event | outcome |
|---|---|
| The keeper dies before step 6 | Its successor ends any pause with the whole slice, frees the child's extents as orphans, and goes on. Labels and the aligned part have lasted. |
| It dies after step 6 | Its successor repeats step 7. The child's writes wait for that. |
| A home or a standby dies before step 6 | An ordinary failover. The split waits for the rebuild. |
| One dies after it | Both shards fail over. Each of the child's copies is that of the parent as it was sealed, so the argument for a replay is unchanged. |
| etcd fails in step 6 or 7 | Both shards go on by drafts. |
| etcd goes back to before step 6 | The parent's servers contradict it, as for any view. No child was born unless a quorum has published the split, so a recovery finds it. |
| etcd forgets the child | Putting the first view there again is only an etcd that has gone back. A worker never makes an empty view for a shard that is no root, and asks the servers for traces of it. |
| A recovery finds a child, and of its parent only a view from before the split | That view is out of date for certain, and the parent counts as lost. |
| A deposed keeper sweeps with a view from before the split | It frees only its own extents and gifts. It has been cut wherever a later keeper made gifts, and the child's own extents are no gifts. |
| A server goes back to before step 5, and all keepers die | The parent leaves a first receipt for the child on each server, so the child's keeper notices by itself. |
| A client has an old view | It meets the parent's fence, and the next view brings the child's. A key belongs to the view of the highest revision that has it in its slice. A child's revisions go on from its parent's. |
| A late publish or claim | The seal has cut the owners of open chunks. A slot keeps its claims, as on any home that stays. |
| A write in doubt, or an abandoned record | It asks the child, which has the same slot, frame, endings and epochs. |
| Request ids, expiries, versions, guards | They are in records, which do not change. A record's checksum goes by its root. The horizon is the server's. |
| Lost and given-up slots | They go with their tables. The child inherits the counts of losses. A damaged segment cannot be sorted, so it holds the split up until its loss is accepted. |
| A scan | A cursor names a root and a position in that, and tables begin only at such positions. So a split changes no cursor. |
| Room | A shard reckons its share as if all had split as often as it has. The command refuses unless the data fits beside the new shards' logs and reserves. |

## What failed on the way

- **A crowded index.** I had assumed that a shard's keys are spread evenly over its positions. Those of one place are not: they must stay together through every later split, so they take as little as an eighth of the positions, and those tables filled while the index as a whole looked empty. The keeper now samples each place's share, and sizes the index by the fullest (`keeper/index/skew.h`). With 600,000 keys in one place, that made 6.4 million slots. Tables of different sizes would save the difference, and are not built.
- **A sweep without end.** In a small index, each rehash began at position 0 and stopped at the middle. Two of 1,400 seeds showed it.
- **Page faults in the pause.** The copy of the log went to pages that the servers had never touched. The keeper now touches them before it fences the shard.
- **A sync that asked only the parent.** It looked for a child only when the count of shards rose, but a client can hear of another group's later split first. It then vouched for a write that no disk had. A sync now goes on until the shard that has answered is its key's. Only writes made after the split were seen to be at risk: with one from before it, the parent's answer waited for the child's stream.
- **A vanished parent that no keeper could claim.** A recovery gave it epoch 1, which a server's view from before the split contradicted. It now gets that view's epoch.
- **A failover that did not fit.** The child's first view can fill the parent's, and was dropped only while the parent served. The worker now drops it in any state.

## Results

These are single runs on a machine that was overloaded by other work.

| load | result | target |
|---|---|---|
| A tick of 970 operations on 40 servers, by 8 clients | 20.3 messages with placed keys, and 46.9 without | 20 |
| The same on 160 servers | 26.3, and 209 in a run that could not keep its rate | 20 is missed. I guess that the other 6 are the client's polls of the groups that it does not use. |
| `benchmarks/growth.py`, 2 million keys, 77,500 operations a second, before the pages were touched early | Adding the groups took 19 s, and splitting 4 shards into 16 took 29 s. Nothing failed or was wrong. The longest wait was 31 ms before, 199 ms while adding, and 261 ms while splitting. | 250 ms is missed. The target's 20 million keys need about 70 GB, and have not been run. |

## What is left

- The protocol has no formal model. It has this table, 19 stories, 9 mutants and the seeds.
- A child's first activation is logged and counted as a failover.
- A backup scans as many ranges at once as the cluster has roots, however often those have split.
- At `b62e005`, seed 280 of the profile `splits` has a stale read in a shard that has not split, and the other 799 of the first 800 pass. The only keeper's wall clock was 10 s ahead, and its monotonic clock ran twice as fast, so its last stamp lay 3 s in the future. It died, the home went back to a snapshot, and a client found that stamp new. The promises exclude such a rate around a restore, but the simulator does not.

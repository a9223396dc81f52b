# Dropping the code for older releases

## The problem

A review counted about 700 lines, 18 scripts and 52 tests of the level in 35 files, which served only two purposes: to let programs of 0.3 and of the first build of 0.4.0 (`285443c9`) run beside new ones, and to serve a cluster at level 3.
Every feature had to think of both. A stress test then showed that the promise was not even kept: commands and archivers of `285443c9` took a cluster with keepers of `209b6c9d` for dead, in 17 to 20 of 20 calls, because a field of the stamp had been cut.
No test had let old commands meet new keepers. Both builds also called themselves 0.4.0, so an operator could not tell them apart.

## The decision

A release runs beside the one before it, and no other. This one is 0.5.0, and "0.4.0" means `209b6c9d`. Stored data of every format still opens.

Level 3 is refused in three places, one for each kind of program:

| who | where | what it does |
|---|---|---|
| Clients, and commands that read the servers | `Cluster::ask` | It passes over views of level 3. A server that was down during an upgrade still has such views, so one of them must not refuse the whole cluster. |
| Commands that read etcd | `load_spec` | It refuses the spec. |
| Keepers | `EtcdWatch::learn_spec` and `ShardTerm::claim` | A keeper takes neither the spec nor a view. It does not announce itself, so the old `ok-to-stop` does not count on it. |

## Options

- **Let a new keeper raise the level as it takes a shard,** as the review proposed. That needs the keeper to work under a view of level 3 until the fence, which is most of the code that was to go. It would also fence running programs of 0.3 without the operator's word.
- **Make the decoder reject level 3.** That is one line. But the programs would then say "another format version" and name no step, and a keeper would take the spec for a lost one.
- **Delete the headcount and the raising of levels too.** The next level needs both.

## Keeping the mechanism tested

With only level 4 served, nothing could raise a level, and the fence, the headcount and the rule for old keepers' pulses would have had no test. So the simulator's build knows a level 5, which adds nothing. The stories and a third of the random runs start at 4 and go to 5.

That found two faults at once, both of which would have shown only in the next upgrade:

- `tessera upgrade` took this release's own keepers for old programs, in 10 of 10 seeds. The helper's thread and the hands keep connections and did not answer the headcount. Neither had existed at level 3.
- The stamp of a stream, and the note in a backup's header, were encoded at "the latest level". They would have changed with it. They now name level 4.

Programs of 0.4.0 stop answering the headcount at level 4, so the command will count their connections as it is.

The mark that etcd has gone back had two keys, because a keeper of 0.3 sets it whenever it cannot read the spec. Keepers of 0.4.0 do the same, at the old key. A keeper of this release sets no mark for a spec that it cannot read, so one key is enough from now on.

## Clusters that were created at format 3

They keep their geometry, and an index of one table until it is next rehashed. The simulator used to get those by starting at level 3. It now clears `hash_seed.places` after `create`, and the first index of such a cluster is one table.

These stay for the same reason: the room that is ceded in a group which 0.3 has overfilled, the voter with the id 0, tombstones without keys, and the fills that keepers of `285443c9` left in folded chunks.
The first stamp of a server stays where it is, because keepers of 0.4.0 write it there and its clients put their testimonies there.

## What users of older releases do

| from | way | script in `tests/repros/upgrade` |
|---|---|---|
| 0.4.0 | They roll, under load. | `upgrade-under-faults`, `upgrade-under-load`, `old-commands-meet-new-keepers` |
| `285443c9` | All programs but the memory servers and etcd stop, and start as this release. | `upgrade-from-fourth-release` |
| 0.3 | They go by way of 0.4.0, or through a backup. | `upgrade-from-third-release`, `backup-of-third-release` |
| 0.1 and 0.2 | They go through a backup. | `upgrade-from-first-release`, `upgrade-from-second-release` |

## The soak

`upgrade-under-faults` and `archive/random-disasters` are made from the stress test's scripts. The first takes its load and its checker from `tessera chaos` of both releases, in place of that test's own recorder. The second follows [the one restore](one-restore.md).

One run of the first took 24 steps with a fault after each, and passed with 802,880 recorded operations and 7,318 synced orders. The longest wait was 1.2 s.
`old-commands-meet-new-keepers` fails if `285443c9` stands in for the last release, whose status then never calls the cluster whole.

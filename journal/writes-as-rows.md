# Writes as rows

**Problem.** The client's own code took 343 µs of a tick of the main job, where a flat prototype took 104. A profile of b12b521 gave 94 µs to functions that only
writes run, for about 36 puts. `Write` also had twelve flags and eight optionals, and its planner wrote into the requests, so transactions could reuse none of it.

**Result.** The steps below save about 30 µs of such a tick, and about 100 with 50% writes. **That is far short of what a client of 140 µs needs.**

## Untangling

One `State` says what a write waits for, and `Write::step` names what follows each. `Number`, `Commit` and `Logged` are classes of their own, and `make_plan`
returns each request's outcome. The first version kept an outbid's number after its commit, and so gave two records one number. Two stories caught that, and none of the fixed seeds did.

`estimate_drops_ids` was caught in 6 seeds of 30, because its story threw dice. It has a story of its own now, and so have two new mutants of declined ids. Each is caught in 100 seeds of 100.

## Each step alone

Figures are µs of the clients' user time in a tick, without the generator, sampled by `perf`. Both builds ran at once, each on its own cluster of 300,000 keys, on eight cores of a busy
virtual machine. They had no link-time optimisation, no encryption and no limit on links. The host's load moves all figures by half, so compare only within a row.

| change | load | before | after | kept |
|---|---|---|---|---|
| A shared party, buckets and keys read in place, rare state made on demand, and no clocks for a plain plan | main job | 320, 413, 427 | 298, 384, 401 | yes |
| One WRITE and one fill for a step's frames | main job | 298, 384, 401 | 292, 380, 390 | yes |
| Both of those | 50% writes | 737, 753, 996 | 613, 661, 890 | |
| Each step prefetches the next write's row, request and frame. This is part of the first row. | main job, cores saturated | 651, 631, 495 | 617, 593, 480 | yes |
| A plain put is planned without a `Planner` | main job | 425, 350, 384 | 435, 354, 383 | no |
| The same | 50% writes | 545, 545, 561 | 541, 524, 555 | no |
| Prefetching only what the state needs, two writes ahead | 50% writes | 541, 524, 555 | 543, 543, 560 | no |
| One reading of the clock for each put, in place of three | 50% writes | 623, 552, 518 | 626, 549, 524 | no |

The first row starts from the old `Write` behind an adapter to the new engine, which cost a party for each write. So it overstates the gain over b12b521. The third row's second build also had the plan without a `Planner`.
Merging the WRITEs saved the servers nothing: they took 396, 517 and 523 µs before, and 396, 519 and 525 after.

A plain put now takes three blocks from the thread's pool, for its request, its frame and its row, and runs no coroutine. Taking a chunk still runs some, about 8 µs a tick.

**Why one fill is enough.** A fill tells damage to a chunk's last frame from a torn write. It precedes the READ of the epoch on each standby, and the publish on the home, so every acknowledged frame is still behind one.
A close queues a pending fill first.

**Wrong guesses.** That the clock readings cost the 20 µs that the profile gave them. They seem only to wait for earlier cache misses. And that fewer verbs would make the servers cheaper.

**What is left.** The profile is flat: no function of writes has more than 6 µs. A put touches a row of about 900 bytes, a request and its frame, in blocks that the pool has scattered.
The prototype had about 130 bytes in two arrays. Smaller rows and requests in one arena were not tried.

## 50% writes

These are ratios to Valkey 9.1 with `WAIT`, from `tessera compare --cases half-writes`, timed for 10 s after 15 s. The stores ran in turn, so the host's load decides much.

| build | runs |
|---|---|
| The new engine, with the old `Write` | 0.86, 1.02 |
| Writes as rows, with the other changes to the client, servers and keepers that had been merged by then | 1.50, 1.17 |

The target of 1.5 is not shown. In the last run an operation took 3.9 µs in the client, 2.7 in the servers and 1.3 in the keepers. The functions of writes are about 0.8 of those 8.

## Batches of 16 KiB

A trace of takes showed a chunk for every three frames. Chunks for later use have at most 1/256 of the log, and one frame if the log looks crowded. Only frames that wait get more, and none seemed to wait, because the useless rests of
chunks counted as room. Now such a rest is closed, and what a writer will append in the next 10 ms counts as waiting. All writers together then hold only some 20 ms of the log's traffic in that way.

One client sent batches of 64. Times are CPU µs for each put, and the builds ran in turn.

| | before | after |
|---|---|---|
| Messages in a batch | 42, 37, 37 | 22, 23, 22 |
| Thousands of puts a second | 23, 32, 32 | 46, 35, 40 |
| The client | 28, 22, 22 | 16, 20, 18 |
| All processes | 91, 78, 76 | 66, 78, 73 |
| That, over a get's | 7.2, 6.8, 6.6 | 6.1, 7.0, 5.9 |

So the gap mostly stays. The servers take about 33 µs and the keeper 21, and a put crosses the network 4.2 times. The other messages come from takes in a log that one such client keeps over half full.

## `expire` still rewrites the value

Nothing was built. The expiry lies under the record's checksum, and a slot has no room for it. A short record that named an older value would make gets read twice. It would also make
folding, cleaning, replays and the archive keep a record at which no slot points. That is a change of the format and of the rule for liveness, and not of the client.

## A tick of 1.5 s

`slower-tick-inserts-reach-their-deadline` stays open. Its script passed at a load of 200, so a story was written in which each step takes up to a tick. The guess was that chunks lapse between a promise and its claim.
Keeping a slow writer's chunk while its room is promised left 87 seeds of 200 failing, against 98, and was reverted with its story. Most of the late inserts had been logged. An insert needs about seven steps, with the roll call and the take,
and its deadline holds six ticks. So only a poll that makes several steps can help.

# Leads

None of these has been fixed or ruled out. Unless a line says otherwise, it comes from reading, and has no test.

## Seen once

- On code with the gateway's `MULTI` of several keys, which was backed out, an acknowledged one was on two of its three keys during a split. About 38 million recorded requests with 200 splits did not repeat it.
- In one record a key vanished across a failover. A slow transaction's put with a past expiry seems to explain it.
- After two power cuts and an old etcd, a client stayed unavailable for 100 s. `era-repeats` may have been the cause.
- `overwrites-stall-after-a-crash-when-nearly-full` had five puts refused as busy on a starved machine.

## Transactions in the archive

- A stream whose base was made by the last release has no note of the hash's seed until its next base, so a restore from it still undoes an intent whose fate is lost.
- A refill cannot tell old copies of the folders from the folders while no archiver answers.
- `archive/cut_search.cpp` still searches for the order of a key's lives, with no bound on its time.
- A keeper's restart forgets dead clients' intents (`leftovers.cpp`). Status does not count keys whose intent's fate is lost.
- Untried: `Transaction::learn_fate` gives up a commit's place on a passing "lost".

## Syncs and losses

- A name that is both a key with a value and a counter means only the key to a client that has never touched the counter (in docs/archive.md; no test).
- After a client library reconnects unseen, another caller's write on the new connection lets a `WAITAOF` succeed that was meant for the old one (docs say to repeat writes after a reconnection).
- An unsynced delete from before `accept-loss` can still be undone by a refill, by a shared fingerprint or in a full shard.
- Three give-ups of one shard within about 32 s, with etcd going back, can still strand a client (journal/bug-era-repeats.md).
- The value that a sync reads is not counted against `max_in_flight_mib`.
- A sync now reads its key's whole value: 1,000 syncs of 1 MiB values read 1,031 MiB.
- An aborted `EXEC` may count as a repeat for `WAITAOF`, and keepers of 0.4.0 may reap the ghosts that keep a refill from undoing a delete.

## Restores and archivers

- `past.*` files are neither synced nor scrubbed. By reading, `restore --at` then uses an earlier line or refuses.
- Failing fsyncs on a real file system. A scrub's repair syncs the descriptor that the writer uses, and could take its error.
- `restore --overwrite --prefix ""` still takes every key back, and `restore -` still fills `$TMPDIR` first.
- A power cut in a rolling upgrade, with new archivers and old keepers or clients, in a cluster that has been backed up (`Spec::refill`, tag 131).
- An archiver that is listed again with its old disk, and loses power before its new bases end, passes for current in a restore by hand that names no other.
- With only one archiver, a damaged last batch passes for a torn one. A folder that the operator names stands for a silent archiver, even if it is a former archiver's.
- A peer that trickles bytes holds an archiver's or a backup's handshake. An archiver's `/health` is always 200.

## The libraries

- A commit that ended as unknown, and is held up for over 3 s more, can land after the expiry of a value that it tested, if nobody has met its intents meanwhile. No test.
- A transaction cannot commit on a value that is always renewed for less time than one attempt takes. From reading.
- `Transaction::learn_fate` gives up its place in the client's order on a passing "lost". Untried.
- After an accepted loss, the simulator still excuses what transactions read from that shard.
- In Python's `Client`, a transaction goes to the connection of its first key. Inside a function that waits in line, it may overtake an unknown write of another of its keys. From reading.
- A restore or an accepted loss drops a lease's remembered token, so the next one rests on the cluster's time alone.
- There is no table that tests each kind of request against each promise.
- A transaction allows 3 ms for another client's clock being ahead. One that is further ahead and still fits its readings, over a slow link, can split an expiry.

## The gateway

- Valkey's own tests were not run again on Lua 5.1 or with atomic commands, so the counts in docs/gateway.md are from before.
- After `UNKNOWN`, a read through another gateway, or a library client's get, still settles nothing.
- The guard's other `UNKNOWN`s (a resend that fails while the first connection's end has not been seen yet) hold back no reads.
- `TIME` can step back by milliseconds (now in the manual; not traced).
- lua.org's own list of 5.1.5's bugs could not be opened. Debian's changelogs and Valkey's patches were read.
- Only django-redis 5.2's script texts and redis-py 4.3 were tried.

## Room

- During a split, a shard that has yet to split counts with half its index for those that have. With one berth a server, their blocks could take the room for its whole copy.
- Puts that come between `split`'s check and the split are held only to the old shares, so a new shard can be born full.
- Every berth is as large as the largest copy. The sum of the largest few would do.
- `usable_bytes` of the shard with the skewed index still goes by its keys, and not by that index. The cluster's figure multiplies the least shard's.
- The random seeds have no uneven shards near the capacity. Only the stories do.
- Speed: each reading of the extent tables has one READ of 16 bytes more for each neighbour's copy. It was not timed.
- `burst-of-inserts-is-late`: seeds 15, 74, 89 and 217 of 300 fail. In seed 15 the second rehash comes 8 s after the first, and goes only from 256 to 600 slots.

## Little or never tried

- The exact triggers of the late latch and of a late failover, on real processes.
- `remove-server` while a member answers at a drained address, and keepers of 0.3.1 with wrong clocks.
- A recorded load across power cuts in splits, an etcd from before `tessera archive`, and backups of 0.4.0 on this code.
- `upgrade` may miss an old program that reconnects, and two `upgrade --check` at once saw programs that were not there.
- `erase_counter` may delete an ordinary key that is named like one of its parts.
- etcd 3.4.16 refuses replies over 4 MiB, and status lists all views at once.
- Zones, `ready`, the alerts, and the packages and units.

## Gaps in the tests

- Only the soak runs the tests of `failed-erase-drops-confirmed-additions`, `trades-get-healthy-saves-refused`, `rivals-clock-splits-an-expiry`, `backup-gives-up-behind-a-waiting-split`, `scrub-never-reads-the-disk` and `cmake-subproject`.
- The statistical scripts `put-back-after-a-gap-is-too-old` and `rehashes-starve-moves` have passed one and three runs. `refill-names-what-it-tears` also passed without its fix.
- No independent test has tried `2359b69c` (cold starts with a backup), `e2d98545`, `8109ab4e`, `7c7cf0a7`, `aae976ed` or `acd429a5` (room). Nobody has checked the changes to tests in `22ddb6ef`, in the model of `ArchiveCut`, and in `unknown-addition-outlives-an-erase`.
- `versionless-put-is-seen` was traced to writes that share a record, and only the manual was changed.
- `deletes-fill-the-cluster` shows 834 MiB as usable, where it showed 880. The cause has not been looked for.

## Unexpected results of the soak at `729e8287`

None has been traced.

- `crash-loop-stops-rebuild` failed: the cluster was not whole after 20.1 s, with 851 MiB rebuilt.
- `awaiting-restore-with-nothing-lost` could not tell, because `accept-loss` said that nothing was lost.
- `orphaned-write-forgets-its-id` could not tell, because its shard stayed unavailable. It probably waits for its crashed home, since a refusal no longer proves a death.

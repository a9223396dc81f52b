# Following a Valkey's writes

**Problem.** A move must follow writes until the cutover, from one server or a cluster, and must be able to run the other way.

| way to learn of changes | for | against |
|---|---|---|
| Pose as a replica | One instant, and an offset to resume from | It needs a parser of dump files, whose format differs by release, and an interpreter for every write command. |
| Keyspace notifications | Simple | They need `CONFIG SET`, and say nothing of a flush. |
| Client tracking, in broadcast mode | It names every changed key and each flush, with no change of settings | There is no offset, so a broken connection means copying again. |

Tracking was chosen. The mirror copies a key's present value whenever it is named, so order and repeats do not matter, and the way back is the same mirror with a
backup's follower as its feed. Resuming is a fresh start plus a sweep of the target.

**The mirror reads both stores, and writes only what differs.** So a restart keeps its work, and so does the way back after a cutover. A saved cursor would not do, because keys
behind it change while nobody tracks them. A replica's offset would, but only for as long as the backlog lasts, which at Redis's default of 1 MB is a few seconds of 5,000 writes a second.

**A server names keys at the end of its turn,** so a pong can overtake them. The feed pings twice.

**The dangerous mistake** is not a crash. It is running `migrate in` again a week after the cutover, which would copy the stale store over the live one and
delete the new keys. So the phase is kept on disk, and a first run needs an empty target.

**The cutover does not pause Valkey.** `CLIENT PAUSE` would hold writes and apply them afterwards, to the store that nobody reads. It checks for 100 ms of quiet instead.

**A failover of Valkey changes its address.** The first version knew Valkey only by the address that it was given. When that server of a cluster was killed, the command tried it for ever, and the
state folder refused every other address. It now tries the cluster's servers in turn, and knows a Valkey by its servers' ids or its replication ids. It does not follow a single server's failover by
itself: a replica that was detached to make a test copy looks exactly like one that was promoted.

## Speed

The first version (`9747ccd`) read a portion while it wrote the one before, and took 11 to 12 s in and 17 to 19 s back for a million keys, with Redis 7.0. Now four threads each
have their own connections and their own share of the keys, and the indexes are sized before the copy. These are single runs of the move in, with no writes, beside other work.

| keys that the threads get at a time | Redis 7.0 | Valkey 9.1 |
|---|---|---|
| One `SCAN` of 400 | 12.0 s | |
| One `SCAN` of 2,000 | 10.0 s | 6.7 s |
| One `SCAN` of 8,000, which holds Redis up for 9 ms | 9.1 s | |
| Eight `SCAN`s of 2,000 (chosen) | 7.9 s | 5.1 s |

**Wrong guess.** That small pages would still be in Redis's cache when their values were read. A `GET` did fall from 1.9 to 1.4 µs, but the threads then waited for each other.
What remains is Redis's own time, about 8 µs for each key, of which the search for keys that cannot be moved takes two fifths.

## TLS

Debian 12's hiredis is 0.14, which has no TLS. It still connects and parses replies, and the bytes go through an OpenSSL BIO, with or without a TLS layer on top.

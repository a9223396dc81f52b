# One get at a time

Figures are of the newer machine, on four of its cores beside other work. Round trips, messages and bytes repeat closely. Times drift by up to
half between runs, so compare them only within a row or a pair.

## A key that the client has never seen

**Problem.** It took two round trips, because the record's address is in the slot.

**Choice.** The client keeps a bounded copy of the index, at 8 bytes a key, and sends the guessed record's READ beside the lookup. Each get that
a fuller or newer copy would have helped reads one more page, in the next lookup's message.

`cold_gets KEYS BYTES` gave these, on a million keys of 1,200 bytes. The writers are those of the main job: 46,500 puts a second, with cleaning under way.

| option | round trips in gets 1 to 1,000 | 1,001 to 10,000 | 50,001 to 100,000 | the last, beside writers | bytes a get, beside writers |
|---|---|---|---|---|---|
| No copy | 2.01 | 2.00 | 2.00 | 2.00 | 1,530 |
| Only what a lookup brings anyway (measured as pages of two buckets, one for each miss) | 2.03 | 1.96 | 1.59 | | |
| Pages of 4 KiB, in rotation | 2.03 | 1.54 | 1.00 | | |
| Pages of 16 KiB, in rotation | 1.92 | 1.15 | 1.00 | 1.07 | 2,580 |
| The page of 16 KiB that the get missed | 1.92 | 1.15 | 1.00 | 1.08 | 2,690 |
| The page of 64 KiB that the get missed: 8f66645 | 1.65 (beside writers) | 1.04 (the same) | | 1.05 | 3,530 |
| **Pages of 64 KiB, in rotation** | 1.57 | 1.01 | 1.00 | 1.05 | 3,370 |

Which page is read makes no difference, and rotation needs no map. Larger pages move the same bytes sooner: 29 KB a get during the first 1,000,
which then cost the client as much CPU as without a copy, or up to half as much again. The middle rows were measured before the change
to segment entries below, which adds up to 0.1 to their first column.

| keys, and copy | first 1,000 | steady | beside writers | steady median µs, without and with | client's CPU µs | client's peak MB |
|---|---|---|---|---|---|---|
| 100,000 (with pages of 16 KiB) | 1.85 | 1.00 | | 101, 54 | 45, 33 | 9 |
| 1 million | 1.57 | 1.00 | 1.05; 1.07 if the writes are uniform | 111, 48 | 49, 30 | 16 |
| 1 million, in 4 MB | 1.70 | 1.55 | | | | 11 |
| 10 million, by default: no copy is kept | 2.03 | 2.00 | 2.00 | | | 8 |
| 10 million, in 100 MB | 2.03 | 1.00 | 1.01, before cleaning had begun | 87, 60 | 39, 36 | 89 |

| `tessera compare`, in pairs of runs | without | with |
|---|---|---|
| `cold-get`: round trips over its 5 s | 2.00 | 1.01, also with 100,000 keys |
| Its median µs; CPU µs of all processes | 108 and 65; 94 and 79 | 56 and 42; 69 and 70 |
| `poisson`, 8 clients at 38,750 a second: round trips | 1.99 | 1.70 |
| Its median get in µs; CPU µs | 205 and 360; 68 and 47 | 158 and 319; 68 and 48 |
| Its bytes received for an operation | 1,550 | 2,850 |
| `main`: messages; bytes received | 0.038; 1,025 | the same |

**What it does not do.**

- A right guess saves a wait and not a message, so Poisson arrivals cost the same CPU, and nearly twice the bytes.
- A lone write of a new key still takes four round trips. Its claim must name the slot's exact word.
- A slow client falls behind the writers. At 800 gets a second it took 1.13 round trips, and at 190 it dropped its copy and took 1.88.
- As with a remembered slot, a stale guess that goes to a silent server holds up its get until that server is dropped.

**Why a guess needs no version.** A remembered address counts only at its own version, because a dead record with the live number may linger
in the log. The copy holds only addresses in stripes. Those are written once, and take only published records under a checksum of their own, so the
same address in the fresh slot means the same version.

**Segments.** With ten million keys, a client's first 1,000 gets took 2.46 round trips, since each segment that it met cost a third.
Reading 16 entries at once made that 2.03. `cold-get` hides this cost, because keys that are loaded in turn share segments.

**Not built.** These figures are arithmetic.

| option | would give | price |
|---|---|---|
| Whole slots in the copy | Also a write in three round trips | 16 bytes a slot: 32 MB for the index of a million keys |
| 6 bytes a key, with a shorter fingerprint and one length for a page | 1.9 million keys in the default, for 1.4 | Values of mixed sizes are read too long |
| Segments sorted by hash, so that a client keeps only each key's segment | About 1.5 bytes a key: 8 million keys in the default | A new format, and a read of a whole cell. Still 12 GB at the fleet's size. |
| Records in the buckets | One round trip at any size | Two whole copies, 52 to 78% full: 2.6 to 3.8 times the records. Even 8-byte values then miss the memory target. |
| A cache of records on the home, at places that follow from their keys | At any size, 1.90 at rest and 1.98 under load, with uniform keys | All the room that is left under the memory targets |

A record's place either follows from its key, which leaves holes or rewrites stripes, or takes some bits a key to tell. So nothing
reaches one round trip at any size within the memory targets.

## A known address, with everything spinning

**Problem.** A get took 21 µs where an echo took 10 to 14, on the older machine. Here it takes 14.7 where an echo takes 10.

The difference is the second message. A get asks the home for the slot and another server for the record. Over loopback a `send` also does the
receiver's share of the kernel's work, so the two cannot overlap. These are medians, with each process on a core of its own:

| part | µs |
|---|---|
| A bare echo | 10.0, or 6.8 at times |
| A bare echo that asks two servers at once | 13.5 to 14.5 |
| A get, on three servers, where 55% of gets take two messages | 14.7, or 11 to 12.5 at times |
| Of that: each of the client's two `send`s | 3.7 |
| The client from its last `recv` to its next `send`, with the benchmark's check and seven readings of the clock | 0.7 |
| A server from `recv` to `send` | 0.1 |
| The lease | One READ in 100 ms, which no median sees |

| option | result |
|---|---|
| The client tries `recv` on its latest sockets, and `epoll_wait` every 16th time | 14.7 against 14.7 µs, in seven runs each. Not kept. |
| The servers do so too | 14.5, within the noise. On a bare echo it gains 0.2 to 0.6 µs. Not kept: other connections would wait for it. |
| The record's server is asked first; Reno in place of BBR | 0.1 and 0.5 µs on a bare echo, within the noise |
| A second spinning thread sends the second message | 12.0 against 14.5 µs on a bare echo. Not built: it takes a whole core of each client. |
| **`value_cache_bytes`, which exists: an unchanged value needs only the home** | 11.1 against 15.2 µs, and 7.7 against 11 at times |

Nothing in the library changed. `one-get-spin` now also times the echo of two servers, which is its floor.

**Wrong guess.** That `epoll_wait` and the clock mattered, because they fill a spinning client's profile. They fill the time in which it waits.

With more servers fewer records lie on the home, so the median will be somewhat higher: eight were not measured. And where spinning processes outnumber the free
cores, a get takes milliseconds.

## Removed in 0.2.0

The copy of the index was deleted, with `cold_gets`; both are in `7f6d071`. It never switched on at the size that Tessera is meant for,
where it would need 45 GB in each client. It cost 300 lines, and it forced a record read to accept an address that came from no slot.
The price is that a lone get of a new key, among a million, takes 2 round trips again where it took 1.02.

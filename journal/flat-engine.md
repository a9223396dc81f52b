# Rows, parties, and the misses of a tick

**Problem.** The client's own code took 343 µs of a tick of 242 operations. A prototype with flat arrays did the same ticks in 104, and its author put 200 of the difference down to structure: rows and
rounds in place of objects and callbacks. The aim was 140 µs through the public interface, with every check in place once.

**The aim was missed.** The library still takes about 230 µs in a profile where it took 300 to 340, and the structure by itself gained nothing. What gained was the removal of cache misses that follow each other.

## The roofline

A core of this virtual machine fetches scattered lines at [9 ns each](roofline-of-a-tick.md) if it knows their addresses. If it must follow a pointer to a page that it has not touched for 50 ms, it waits for up to 400 ns.

| part of a tick | lines or bytes | µs |
|---|---|---|
| 165 gets of three lines, in three rounds, with their keys, hints and replies | 2,500 lines | 23 |
| 33 writes, with their requests and frames | 2,500 lines | 23 |
| Routes, links and segments, in five rounds | 2,500 lines | 23 |
| Checksums, of records and frames | 290 KB | 20 |
| About 1,000 instructions an operation, which is a guess | | 40 |

That is about 130 µs if nothing overlaps but the misses. The counts of lines are estimates from the sizes of the types.

## The design

A **row** is the work on one key, and is its own `Round`. Its head takes 40 bytes, and a whole get 192. The rows that start together on one shard share a **party**, which has the route, the moment of their
start and their deadline. The route is checked once for a party, and the epoch once for a party and a message, in `Row::home_shows_epoch`. A row that meets trouble takes a copy of its party, and goes on through the same steps.
So there is no second path, and a lone request is a party of one.

The prototype receives each reply whole and tests its epoch before it walks it. That was not copied. A publish counts if its CAS was answered, even when the connection ends just behind it, and a reply may be many megabytes.
Here bytes are left where they arrive, and a row steps only when the READ of the epoch has come.

## What each change gains by itself

Up to four builds of the library ran at once against one cluster of 8 servers at 6+1, on eight cores, each with its share of 64 clients and a million keys. They had no link-time optimisation.
Figures are the change in the clients' CPU time, kernel included, in µs a tick, for three runs of 5 s. The machine's other cores were busy, and moved the total between 650 and 950.

| change | runs | verdict |
|---|---|---|
| Rows and parties, with writes behind an adapter | +26, +22, -5 | Kept, because the rest builds on it. |
| A submit does not put off a cancellation | -7, -21, +8 | Kept. It was 30 µs of the profile, but its locked instructions had mostly been waiting for earlier stores. |
| Prefetching ahead of appends, results built in place, and segments in a second pass | -15, -5, -34 | Kept. |
| One array in place of a ticket for each request | -6, -2, +14 | Within the noise, as [before](roofline-of-a-tick.md). Kept for its 16 bytes in place of 64. |
| One timer for the silence of all links, and no list of pieces for a plain message | -7, -15, -9 | Kept. |
| Remembered slots prefetched 32 at a time, and records checked in a second pass | -14, -2, -6 | Kept. |
| The five rows above together, once writes were rows too | -24, -23, -39 | |
| **Routes and links prefetched from a list as a batch forms** | -26, -30, -7 | Kept. |
| That list prefetched again at each round's first reply | -16, -11, +3 | Kept. |
| The library's code in a huge page | 0, +2, -12 | Not kept. It was a hack at load time, and was never committed. |

The list is not used if it has more than 768 lines, which a client of many shards or servers passes. Such a client gets nothing from the two rows about the list. It would need a list for each shard, and that was not built.

On an idle machine and with link-time optimisation, all of this did 198,000, 188,000 and 164,000 operations per CPU-second, in turn with 175,000, 164,000 and 167,000 for `b12b521`. The clients took 2.61, 2.76 and 3.17 µs an operation
against 3.11, 3.35 and 3.25. That build also had the new writes, the budget and a change to the server.

## What is left

| part | µs in the last profile | the prototype's, roughly |
|---|---|---|
| Gets | 68 | 55 |
| Writes and their chunks | 58 | 25 |
| The engine, the budget, slots' checks and the pool | 48 | in the rows above |
| Links and the event loop | 36 | 12 |
| The C interface and results | 18 | 3 |

No function has more than 11 µs but `Gets::start`, with 18, and that largely waits for the stores of its caller.

Waiting for replies without epoll, which gained the prototype 30 µs, was not built. A caller's own loop watches the epoll descriptor, and a blocking receive from one server would hold up the rows of the others.
Values were already left in place, the pool already used huge pages, and slots were already remembered.

## Wrong guesses

- That smaller objects and fewer calls were the gain. The first rewrite also dropped the old prefetching, and lost as much as it won.
- That cold code was the cost, because nearly every function had 2 to 3 µs whatever it did. Samples by instruction showed loads: a route's extents, the index's parts, a stamp's count. Each is a small allocation on a page of its own.
- That an instruction with many samples is slow. A locked instruction, or a load of 16 bytes that were stored as two halves, waits until every earlier store has reached the cache. Take it away, and the wait moves.

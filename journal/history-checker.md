# How the checker stays fast on hot keys

## The problem

A failover stalls every client at once. When it ends, hundreds of operations on one hot key overlap, and some
writes stay unknown for ever. A general linearizability search is exponential in both numbers.

## Options

| option | covers | cost |
|---|---|---|
| General search over operations, with a table of positions already tried | everything | 2^n for n overlapping writes. Not built. |
| The zone test for registers with unique values | gets and plain puts only | n log n |
| Trust the store's version numbers, and replay in their order | applied writes only | n log n, but it believes the thing that it checks, and deletes and unknown writes have no number |
| **Reduce, then search** | everything | below |

The checker does the last. A read that names a version becomes two bounds on that version's write, and leaves the
search. The zone test runs first, because it proves a stale read at once. Blind writes that could have been overwritten
unseen stop being obligations, and unknown writes with equal rules count as one kind.

That alone gave up on 9 of 10 correct histories with 64 operations of every kind in flight on one key, at 300,000
steps. Version numbers then came back as a guess: the first search tries only their order. An order that it finds is a
proof however it was guessed, and only if it finds none does the full search run.

| generated history of one key | before the guess | with it |
|---|---|---|
| 3,000 operations of every kind, 64 in flight, 2% unknown | 9 of 10 undecided | 0 of 10, 6 ms each |
| 1,000 of every kind, 32 in flight, 20% unknown | 9 of 10 undecided | 5 of 10 undecided |
| 100,000 gets and puts, 256 in flight, 5% unknown | 0.5 s | the same |

The second row is the known limit: many unknown increments and expiries on one key. Undecided counts as a failure, so
`tessera chaos` keeps at most two such operations of a client in flight on a key.

## What was wrong at first

A brute-force checker, over a plain model of a key, judges small generated histories with one answer disturbed. It
found four histories that the checker accepted and should not have:

- a refused retry placed after the attempt that applied, where it would have been a repeat;
- a key that expired early, because only operations that had begun bounded the clock;
- a write left free to be placed after an expiry that came later than its own end;
- an unknown update that applied, although the value that it was shown was not the key's.

A conditional update whose function kept the value ends as a conflict, and so does one whose condition failed in a later attempt. The
checker at first skipped such an answer. It now asks for either cause, and the generator makes conditional updates.

In 600,000 histories one difference remains: the checker does not compare the expiry that an *unknown* update was
shown. The test runs the first 30,000 of a similar series.

# Checking every answer without paying for it

**Problem.** The benchmark must prove each get fresh across 64 processes that write the same hot keys. Its own CPU time
counts against both stores, so a dear check pulls every ratio towards 1. Valkey takes about 7 us an operation on the
main job, and the target leaves Tessera under 4.

| option | cost | why not |
|---|---|---|
| Record the history, and check it afterwards | 40 bytes an operation: 45 GB an hour | Long runs do not fit. |
| One writer for each key, with a sequence number | Almost none | The main job's hot keys have many writers. |
| A shared counter for each key, and "never go back" | One cache line | Unsound: concurrent writes may land in any order. |
| **A floor for each key, and a ring of write intervals** | One prefetched cache line for most gets | Chosen. `src/bench/ledger.h` explains it. |

A value is a 16-byte header and a window into one small random pool, so checking all its bytes is one `memcmp` against
memory that stays cached.

**What failed.** The first ledger bounded a write that had left its ring by its client's slowest write. A test that
overwrote a key at once and then turned the ring showed a stale value passing. After one failover, that slack would
have been hundreds of milliseconds for the rest of the run, at the very time when lost writes are likeliest. Each key
now records whether its writes overlapped, and the bound is used only then.

**Wrong guess.** Boost's alias table looked free. With cold caches its two tables and its branch took about 70 ns a
draw, more than comparing the value. The sampler now reads one cache line and has no branch on it.

**Valkey's driver.** Replies are parsed in place, because hiredis allocates and copies each one. Sets gather while a
`WAIT` is outstanding, because the server would not read them anyway and each further `WAIT` costs a trip to the replica.

# Keeping the gateway within its memory

**Problem.** Thirty connections that each asked for 32 values of 4 MiB took 5.8 GB under a limit of 1 GiB. A first repair counted each large reply after it had
been made. That left about 420 MiB under a limit of 256, and it counted nothing for `KEYS`, for scripts, or for the values that an `MGET` reads.

**What was chosen.** Whatever holds memory has a charge, and memory whose size a client chooses is asked for before it is allocated. Replies go to the
socket from the string in which they were made, where a buffer that doubled had held each one twice.

That was not enough, because of malloc. The table has the peak resident MiB under a limit of 256, with 20 to 100 connections that all do the same and read late.
Each figure is one run. The first three columns had 8 threads, and the last had the 4 that the limit now allows.

| load | charges alone | with one arena | with `mmap` from 128 KiB | with trimming, and flat collections (chosen) |
|---|---|---|---|---|
| `GET` of 4 MiB | 284 | 234 | 217 | 219 |
| `GET` of 200 KB | 380 | 279 | 263 | 245 |
| `SET` of 4 MiB | 308 | 202 | 192 | 188 |
| `SETRANGE` of 4 MiB | 429 | 416 | 217 | 206 |
| `MGET` of 5 MB | 350 | 292 | 224 | 183 |
| `KEYS` of 30 MB | 304 | 248 | 218 | 208 |
| A script with 400,000 tables | 308 | 183 | 283 | 207 |
| `SUNION` of sets of 500,000 | 1,410 | 1,383 | 1,402 | 170 |

Each thread's arena keeps what that thread has freed, so the process grows to the sum of the threads' peaks. A low threshold for `mmap` does not help small blocks,
and makes every large value fault its pages in. So a busy thread looks at the resident size every 10 ms, and calls `malloc_trim` when it is high.

A set of 4 MiB took 58 MB as a `std::map`, before anything could count it. A collection now works on its stored bytes, with 4 bytes more for each entry.

**Not chosen.** Refusing commands by the resident size would count everything, but memory that the library's pool keeps could then hold the gateway short for good.

## Large `MSET`s, which still pass the limit

A transaction copies old and new values into its intents, and again to finish them. The gateway charges four times the values for that if a function writes them. For plain puts the library counts just the new values, and so lets ten `MSET`s of 4 MB run at once.
The script `large-msets-pass-the-gateways-memory` has 30 connections send those. These are the peak MiB under its load, on four busy cores.

| cure | two threads, limit 160 | eight threads, limit 512 | eight threads, limit 1,024 |
|---|---|---|---|
| None | 187, 196 | 486, no refusal | 522, no refusal |
| 1. They wait while their thread has 16 MiB of copies in flight. | 175, 176 | | |
| 2. The same, and what passes 16 MiB is charged. | 152 to 169 | 352, 20% refused | 491, no refusal |
| 3. The same, and all of it is charged. | 129 to 164 in 19 runs | 324, 30% refused | 473, no refusal |
| 4. They wait until the budget has their copies, unless no other is in flight. | 133 to 144 | 328, 37% refused | 431, 15% refused |
| 5. They wait while all threads have an eighth of the limit in copies. | 157 to 162 | 376, 3% refused | 407 to 414, up to 2% refused |

**None was kept.** Only the fourth held the limit in every run, and it refuses commands with the default memory, where today all succeed. Charged copies take the room that input needs, and threads share no fair line in which to wait.
The third and the fourth together should do both, but were not tried. Counting the copies in the library would be the exact cure.

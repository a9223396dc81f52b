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

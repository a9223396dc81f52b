# What the fixes of 0.5.0 cost

The work since `209b6c9d`, the last release, was fixes and no tuning, and it rewrote the gateway's path of execution. So the release and a new build were timed in turn, three times each.
A change counts only if the new median is outside the release's range. By that rule the main job and a failover cost what they did. Several of the gateway's loads are slower by it, but the host was too busy to settle them.

Each series had a virtual machine to itself, with 32 AMD EPYC cores (family 25) on a shared host. Traffic went over loopback, without encryption. The load generator is the same in all builds.

## The main job

These are all runs, in order, of `tessera compare --cases main --warmup 30 --seconds 15`. Valkey is 9.1.0. No operation failed, and no answer was wrong. A pair of p99s is for gets and then for writes.

| build | operations per CPU-second | p99, ms | Valkey with `WAIT` | its p99 | ratio | Valkey without `WAIT` | its p99 |
|---|---|---|---|---|---|---|---|
| `209b6c9d` | 180,802 | 3.1, 3.4 | 127,501 | 2.0, 3.9 | 1.42 | 159,369 | 1.8, 1.8 |
| `d48fde02` | 183,443 | 2.8, 3.0 | 122,917 | 1.9, 3.4 | 1.49 | 151,210 | 1.8, 1.8 |
| `209b6c9d` | 169,217 | 3.1, 3.4 | 124,168 | 1.9, 3.9 | 1.36 | 150,111 | 1.8, 1.8 |
| `d48fde02` | 176,523 | 2.9, 3.2 | 119,811 | 2.2, 3.9 | 1.47 | 155,906 | 1.8, 1.8 |
| `209b6c9d` | 177,914 | 2.9, 3.3 | 123,324 | 2.1, 3.3 | 1.44 | 131,595 | 2.1, 2.1 |
| `d48fde02` | 144,987 | 3.6, 4.0 | 103,338 | 2.3, 4.0 | 1.40 | 139,367 | 1.8, 1.8 |

The new median is 0.8% lower, and inside the release's range. The last run is 19% below the release's median. In that run Valkey was 16% below its own median, which points to the host.
The higher ratio is no gain of Tessera's, since it comes from Valkey's lower figures.

## A killed home

`tessera measure failover -- --prefault` followed each of those runs. The home held 0.6 GB. No operation failed or ended as unknown, and no answer was wrong.

| | `209b6c9d` | `d48fde02` |
|---|---|---|
| Longest wait, ms | 151, 154, 168 | 153, 158, 160 |
| Worst p99 of a second, over normal | 0.82, 0.81, 0.93 | 0.81, 0.93, 0.89 |
| Seconds until whole | 0.70, 0.69, 0.74 | 0.57, 0.69, 0.67 |

## Memory

Under the main job at 6+1, the release used 1.69, 1.67 and 1.69 times the live bytes, and `d48fde02` used 1.68, 1.67 and 1.66. Both had 2.22 or 2.23 times resident, and Valkey had 2.41.

`tessera measure memory` ran once, on `db97525c` alone. At 8+1 it used 1.49 times the live bytes under load and 1.21 at rest, with 1.73 resident.
[A run of a much older build](figures-before-0.5.md#memory) gave 1.46, 1.19 and 1.58. When the resident memory grew is not known.

## The gateway

The new build here is `db97525c`, in which a `MULTI` can also have several keys. Each run started `tessera up --servers 8 --code 6+1 --memory 1GiB --prefault`, a gateway, one with `--unordered`, and one unreplicated Valkey.
Each load then ran on a gateway and on Valkey in turn, as

    valkey-benchmark -p PORT -d BYTES -r KEYS -c CONNECTIONS -P PIPELINE --threads 4 --duration 2 COMMAND

One connection had one thread. There were 100,000 keys, or 2,000 of 100 kB, all written first. `COMMAND` was `-t get`, `-t set`, `-t mset`, `mget` with `key:__rand_int__` ten times, `incr one`,
or `multi ';' incr n:__rand_int__ ';' exec`. The last counts as three commands. The tool reported no error, but it does not check values.

The rates are thousands of commands a second, in the order of the runs. The change is of the medians, and is bold where the new one is outside the release's range.

| command | value | connections × pipeline | `209b6c9d` | `db97525c` | change | Valkey beside the first | beside the second |
|---|---|---|---|---|---|---|---|
| `GET` | 100 B | 1 × 1 | 4.83, 4.43, 4.26 | 4.47, 3.88, 4.38 | -1% | 8.48, 7.40, 7.00 | 7.48, 7.03, 7.43 |
| `SET` | 100 B | 1 × 1 | 2.78, 2.21, 2.24 | 2.47, 2.14, 2.15 | **-4%** | 8.66, 7.07, 7.39 | 8.06, 6.99, 7.60 |
| `GET` | 100 B | 50 × 1 | 116, 106, 107 | 115, 70.4, 92.2 | **-14%** | 76.1, 74.7, 57.0 | 79.4, 61.3, 67.9 |
| `SET` | 100 B | 50 × 1 | 63.8, 58.7, 60.6 | 64.9, 39.8, 56.9 | **-6%** | 75.6, 69.7, 62.7 | 79.9, 65.8, 67.8 |
| `GET` | 100 B | 50 × 64 | 1,655; 1,653; 1,646 | 1,640; 1,210; 1,530 | **-7%** | 1,070; 1,096; 935 | 1,158; 992; 1,054 |
| `SET` | 100 B | 50 × 64 | 78.8, 74.4, 74.2 | 77.6, 59.3, 73.1 | **-2%** | 848, 856, 817 | 896, 667, 840 |
| `SET`, `--unordered` | 100 B | 50 × 64 | 544, 552, 543 | 566, 458, 494 | **-9%** | 848, 856, 817 | 896, 667, 840 |
| `GET` | 1,200 B | 50 × 16 | 596, 295, 493 | 617, 435, 585 | +19% | 535, 435, 457 | 556, 480, 519 |
| `SET` | 1,200 B | 50 × 16 | 70.2, 45.3, 60.6 | 67.5, 55.6, 65.2 | +8% | 554, 449, 468 | 561, 489, 446 |
| `SET`, `--unordered` | 1,200 B | 50 × 16 | 306, 239, 257 | 328, 259, 299 | +16% | 554, 449, 468 | 561, 489, 446 |
| `GET` | 100 kB | 16 × 4 | 30.2, 35.4, 29.2 | 34.7, 29.1, 34.9 | +15% | 30.5, 37.0, 28.0 | 31.0, 28.1, 26.4 |
| `SET` | 100 kB | 16 × 4 | 6.78, 4.41, 5.36 | 6.41, 5.10, 5.97 | +11% | 26.3, 21.4, 24.7 | 26.8, 23.7, 25.1 |
| `SET`, `--unordered` | 100 kB | 16 × 4 | 9.28, 5.31, 6.66 | 8.96, 6.76, 7.74 | +16% | 26.3, 21.4, 24.7 | 26.8, 23.7, 25.1 |
| `MGET` of 10 | 100 B | 50 × 1 | 35.6, 33.0, 31.4 | 38.5, 31.1, 33.0 | 0% | 65.4, 64.8, 55.6 | 66.0, 57.9, 60.4 |
| `MSET` of 10 | 100 B | 50 × 1 | 8.65, 8.73, 9.06 | 9.50, 8.49, 8.57 | **-2%** | 52.9, 51.7, 54.0 | 52.3, 48.0, 51.9 |
| `INCR` of one key | | 50 × 1 | 12.0, 10.9, 11.1 | 12.9, 10.7, 11.1 | 0% | 73.8, 60.3, 69.8 | 73.8, 66.9, 71.6 |
| `MULTI`, `INCR`, `EXEC` | | 50 × 3 | 202, 103, 183 | 216, 168, 206 | **+13%** | 549, 393, 509 | 551, 420, 514 |

Only the first pair of runs had a quiet host. The machine's cores waited for the host's for 1, 40 and 21 s in the release's runs, and for 1, 41 and 12 s in the new build's. A run took 72 s.

**These runs do not show that lone commands are as fast as before.** On 50 connections the medians of `GET` and `SET` are 14% and 6% lower, although the quiet pair has them within 2%.
On one connection, `SET` was slower in every pair, by 11%, 3% and 4%. In the quiet pair Valkey's lone `SET` fell by 7% as well. Longer runs on a quiet host would settle both.

The peak, a silent home, the archive, backups, encryption and the library's transactions were not timed.

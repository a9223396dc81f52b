# Why the gateway's gets had become slower

## The problem

Beside release `209b6c9d`, pipelined `GET`s were [8 to 14% slower](figures-after-runs.md#the-gateway), and only in Redis's order. Lone commands seemed 4 to 7% slower.
The machine has no counters of cycles, and was too busy for timing. So instructions were counted by `callgrind`, and system calls by `strace`, in release builds with one thread.

## Pipelined gets

**A wrong guess.** I took the rewritten path of commands for the whole cause. It does cost 10% more: 10,077 instructions for each get against 9,179, with six pipelines of 64. But `--unordered` takes that path too, and had lost little.

The rest showed by accident, when the count rose after a trial of pipelined `SET`s. Those now commit as [runs](gateway-runs.md), and a value that a transaction wrote has the attempt's id for its version, which its slot does not show.
Redis's order confirms each read with `if_changed`, and for such a value that read the whole record again. One such key costs its pipeline a further round trip, and the benchmark's earlier load leaves about 6% of the keys so.

| keys that runs wrote | sends for a pipeline of 64, before | after |
|---|---|---|
| None | 5.04, and 5.03 in the release | 5.03 |
| 6% | 6.76 | 5.03 |
| 92% | 7.04 | 5.09 |

| cure | verdict |
|---|---|
| The client remembers which version a slot's record shows (`Hints::shows`). | Chosen. It helps every caller that polls what a trade wrote, and takes 1 MiB in those alone. It notes no intent, whose meaning changes while its slot does not. With the slot's version left out of the test, seed 72 of the profile `trades` failed. |
| A result also gives the slot's version, and the gateway asks by that. | It needs no table, but adds a second kind of version to the interface. |
| The confirming get reads the record beside the slot. | It saves the round trip, but still sends the value twice. |

These are the instructions for each get of one pipeline. The library's share varies from run to run, so the first two changes are counted without it.

| change | gain by itself |
|---|---|
| A worker cannot be cancelled, so the library's guard makes no atomic write. One reading of the clock serves all the results of a poll. | 110 of 5,000, among them six atomic writes |
| A read of one key builds no vectors and no cell. The fields that an answer touches lie together, in an operation of 1,472 bytes. | 270 of 4,900. The effect on the cache was not measured. |
| The client remembers the versions of transactions. | 930 of 11,100 in all, with 92% of the keys from runs, and the round trip above |

The gateway's own code and the C library still take 4,570 instructions, against the release's 3,710. They are spread over the footprint, the ledger and the batch, and a second path for plain reads would undo [the single one](gateway-one-path.md).

## Lone commands

No cause was found. A lone `GET` takes 15,056 instructions against the release's 14,646, and a `SET` 25,478 against 25,927. Their traces show the same system calls in the same order.
In the runs that showed the loss, Valkey's lone `SET` had fallen by as much, so it was probably the host's.

## The timed runs

These are runs of `benchmarks/gateway.sh` with `ROUNDS=1 SECONDS_EACH=2`, by turns on 32 cores, in thousands of commands a second. The last row says how busy the host was.

| load | `e36ef23c` | `7a3e9d81`, with the three changes |
|---|---|---|
| `GET`, 1 × 1 | 4.74, 2.87, 4.77 | 5.24, 4.40, 4.76 |
| `SET`, 1 × 1 | 2.81, 1.76, 2.48 | 2.10, 2.45, 2.38 |
| `SET`, 1 × 1,024 | 61.0, 31.8, 58.4 | 50.5, 50.0, 55.5 |
| `GET`, 50 × 64 | 1,492; 556; 1,724 | 917; 1,673; 1,727 |
| The same with `--unordered` | 2,057; 751; 2,299 | 1,087; 2,382; 2,184 |
| `SET`, 50 × 64 | 351, 189, 340 | 281, 347, 335 |
| Seconds for which the cores waited for the host's | 0.3, 76, 0.2 | 20, 31, 0.5 |

**They prove no gain.** Each new median lies inside the old range, and the quiet last pair has pipelined gets level. Only the counts above show what the changes save. The release was not timed again.

## The limit of one pipelined connection

The target of 75,000 `SET`s a second is still missed, and nothing was changed for it. A run has at most 128 keys, and the next begins only when it has committed.

A trace shows 13 exchanges with the servers, one after another, from one run's replies to the next one's. On the timed machine an exchange takes about 94 µs, going by a lone `SET`, which has three.
So at 58,400 a second a run takes 2.19 ms, of which 1.22 are exchanges and 0.97 are work on its keys. With no such work the limit would be 105,000.

The target needs half of that work, or five exchanges fewer. Two thirds of the gateway's instructions for a key are the library's, and its largest function has 11%. The gateway's own small savings, in the guard's hashes and views, come to about 5%.
Fewer exchanges need [changes to transactions](gateway-runs.md#cheaper-transactions) that are unsafe or unbuilt, and larger runs need a higher limit on a transaction's keys.

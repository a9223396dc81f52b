# The switches that are off by default

**Problem.** Several options make something faster and are still off, and for some of them nobody had measured the gain alone. A user could not tell when to turn one on.
The code now says that beside each switch. This page has the figures that no other page had, and lists where the rest are.

All runs are of the release build of `6084a4e`, on an idle 32-core AMD EPYC virtual machine, over loopback. The cluster was `tessera up --prefault --servers 8 --code 6+1`.
The cases took turns, three times over. No answer was wrong, and no request failed.

## One get at a time

Each run is `tessera bench --keys 1000 --clients 1 --reads 1 --shape closed --in-flight 1 --warmup 0.3 --seconds 0.7`.

| switch | median µs | p99 µs | client's CPU µs for a get |
|---|---|---|---|
| none | 73, 84, 92 | 166, 203, 203 | 32, 36, 38 |
| The client's `spin` | 23, 33, 31 | 104, 102, 125 | 34, 37, 46, which is its whole core |
| The servers' `--spin-us 1000` | 25, 23, 37 | 57, 50, 81 | 11, 10, 16 |
| Both | 15, 14, 15 | 30, 38, 32 | 15, 16, 15, which is its whole core |
| `value_cache_bytes` of 16 MiB | 70, 81, 83 | 147, 180, 197 | 30, 32, 39 |
| `io_thread` | 170, 170, 180 | 340, 418, 393 | 101, 106, 106 |

Most of a lone get's time goes on waking idle cores, so spinning on either side removes about two thirds of it. Spinning needs a free core for each process that does it:
under the main job, [clients that spin](cost-of-a-tick.md#what-was-tried) starved the servers and more than tripled the CPU time of a tick.

## The main job

Each run is `tessera bench --keys 500000 --no-load --warmup 2 --seconds 3`.

| switch | client's CPU µs for an operation | p99 of gets, ms | p99 of writes, ms | bytes received for an operation |
|---|---|---|---|---|
| none | 3.2, 3.2, 3.0 | 1.1, 1.0, 1.1 | 1.6, 1.9, 1.8 | 1,013 |
| `io_thread` | 6.1, 6.2, 5.9 | 1.6, 1.6, 1.6 | 2.1, 2.2, 2.3 | 1,054 |
| `value_cache_bytes` of 16 MiB | 5.4, 5.4, 5.2 | 8.7, 8.9, 8.8 | 9.0, 9.3, 9.2 | 981 |

The cache answered under 3% of the operations, because the popular keys are also the ones that are written most. These runs are short, so the caches were probably still
growing, and their tail may be the first touch of that memory. That was not traced. The [longer runs of 0.1.0](runs-of-release-0.1.md) show no such tail, and no gain either.

`io_thread` pays only for a game that polls once a tick. One such loop submitted 825 gets and 145 puts, 20 times a second, on 3 million keys, and polled until it got no more results.
This is one run of each, on a busy machine and without link-time optimisation.

| | ticks of the median get | of the median put | of the longest request |
|---|---|---|---|
| without `io_thread` | 1 | 2 | 8 |
| with it | 1 | 1 | 1 |

## The other switches

| switch | where its figures are |
|---|---|
| `tessera-memd --prefault` | [The first touch of a page](failover-waits.md), and [a failover's pause](pause-of-a-failover.md) |
| `tessera gateway --unordered`, and a transaction's `one_try` | [The gateway's order](gateway-order.md) |
| `encryption = "always"` and `"trusted-network"` | [Encryption](encryption.md) |
| `tessera create --expected-keys` | [The index](index.md) |
| `tessera tune --rebuild-mib-per-s` | [The runs of 0.1.0](runs-of-release-0.1.md#losing-a-server) |

The following gain no speed, and so have no figures.

| switch | what it gains | why it is off |
|---|---|---|
| `open_in_background` | Opening never blocks. | A wrong address or secret no longer makes the open fail, so the program must check `open_status()`. |
| `cluster_id` | A client can use no other cluster. | The id does not exist until the cluster has been created. |
| `--metrics` of a keeper, a gateway or a backup | Prometheus can scrape it. | It opens a port that asks for no login, and only the operator knows which network may see that. |
| `tessera gateway --no-password` and `--allow-flush` | A developer needs no file, and a test can empty its cluster. | [Either can cost all the data](gateway-password-and-flush.md). |
| TLS and passwords for etcd and a migration | Strangers can neither read nor use the connection. | They need files that only the operator can supply. |
| `tessera bench --drop-refused` | The load stays as offered under overload. | A run with it no longer times every operation. |
| The build options `TESSERA_SIMULATION` and `TESSERA_FUZZ` | The simulator, and the fuzzers. | Neither build is fit to ship. |

Flags such as `--yes`, `--force`, `--overwrite` and `--skip-unmovable` are not listed. They choose what one command does, and their help says what they give up.

# The baseline

The baseline is commit `43154e00efe0e84d540a9fdbfcff5916f46699af`. It is the first that ran the main job and the demo with the
final load generator. It was not a finished product: the README, the fault tests and a green CI came in later commits.

Three runs of `tessera compare --cases main --warmup 20 --seconds 30`, on a virtual machine with 32 AMD EPYC cores, gave:

| | median | range |
|---|---|---|
| Operations for each CPU-second | 114,706 | 107,559 to 129,968 |
| Over Valkey 9.1.0 with `WAIT`, in the same run | 0.88 | 0.87 to 0.95 |
| CPU µs an operation in clients | 5.16 | 4.50 to 5.54 |
| In servers | 2.93 | 2.62 to 3.09 |
| In keepers | 0.57 | 0.52 to 0.61 |
| p99 of gets, ms | 3.4 | 2.9 to 3.6 |
| p99 of writes, ms | 4.7 | 4.2 to 5.0 |

Every run took 0.060 messages and 1.93 round trips an operation, and used 1.59 times the live bytes at 6+1. None had a wrong
answer or a failure.

[Benchmarks](../docs/benchmarks.md) has three later runs of it, beside those of the commit that alternated with it. That commit sends
0.038 messages an operation, and most of its gain is in the client. Its round trips are the same.

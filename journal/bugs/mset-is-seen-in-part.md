# `mset-is-seen-in-part`

**Found by** an independent test of the gateway.

**How it showed.** An `MGET` saw half of an `MSET`, and two `MSET`s left a lasting mix of their values.

**Cause.** Each key had a request of its own.

**Fix.** A command on 2 to 128 keys is one transaction of the library. If the library refuses that as invalid, the command goes key by key, so what worked before still does. Reads and deletes do so in a full cluster too.

**Cost.** A transaction writes most keys twice, and a snapshot reads them twice. Such a command also runs alone on its connection, so pipelined `MGET`s no longer overlap.
These are single runs of redis-benchmark, with the cluster and the gateway on four cores of a busy machine. The writes did not yet [weigh their values](del-of-large-values-never-ends.md).
Readers of keys that keep changing take turns, which caused `busy-mgets-time-out`.

| commands a second | key by key | atomic |
|---|---|---|
| `MSET` of 8 keys, 16 connections | 15,000 | 5,900 |
| `DEL` of 8 keys | 14,900 | 5,000 |
| `MGET` of 8 keys | 25,400 | 14,600 |
| The same in pipelines of 16 | 81,000 | 16,500 |
| `MGET` of 100 keys that 32 other connections keep setting | 3,100 | 710 |
| `MSET` of the same 3 keys from 200 connections | 33,600 | 1,200 |

**Tests.** The script, `GatewayOnCluster.AnMgetNeverSeesHalfOfAnMset`, and the tests of `OnSeveralKeys`.

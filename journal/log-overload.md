# When writes outrun folding

**Problem.** Overload must slow callers down, and not collapse. It does collapse, and this is not solved.

| case | what happened |
|---|---|
| 85% full, uniform keys, 180 MB/s of writes on 4 shards | About 16% of operations failed with "the log is full", and the longest wait was 40 to 54 s. At 50% and 70% nothing failed. |
| Loading 23 million keys from 64 clients on 32 cores | Failed with the same error, 2 times of 2. With 16 clients it passed. |
| 1,800 clients that saturate their homes, and a failover | Waits of 10 s, and 1,356 operations failed or unknown. |

Cleaning at 85% writes 4.4 bytes for each that is folded, so the first case asks 800 MB/s of four single-threaded workers. No
policy could keep up with it. But the log is the only push-back, and it is unfair: a writer looks for room at a random place, so
an unlucky one waits out its whole deadline while others go on. Waiting writes also fill a client's limit of requests in flight,
and gets queue behind them.

| option | state |
|---|---|
| Smaller chunks when the log is crowded | Built. It cured the stall after a failover, and not this. |
| Fold at once, and poll every 5 ms, under a flood | Built. Restoring 4 MiB values gained, but other changes and a quieter machine came with it. |
| Larger fold rounds when the log is over half full | Built. On 40 servers the longest write wait fell from 9 s to 0.48 s. |
| Refuse new writes to a shard as busy while its log is full, and keep part of the in-flight limit for gets | Not built. It is the likely cure for the collapse. |
| A priority word for log room, like that for a key | Not built. It is the likely cure for starvation. |
| More shards, so that more cores fold | Possible today with `--shards`. Not measured on this case. |

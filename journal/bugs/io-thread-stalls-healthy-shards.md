# io-thread-stalls-healthy-shards

**Found by.** An independent test of the clients.

**How it showed.** While one of two groups was cut off, a client with `io_thread` saved 2,300 of 20,000 writes to the other.

**Cause.** The I/O thread kept one queue of writes and stopped at the first that any shard refused as busy. `submit` then refused every write.

**Fix.** Writes wait, and are refused, shard by shard. Those of one shard keep their order, and so do those of one key.

**Cost.** While some shard is busy, each request that waits has its key hashed at each turn.

**Test.** `tests/repros/io-thread-stalls-healthy-shards.py`.

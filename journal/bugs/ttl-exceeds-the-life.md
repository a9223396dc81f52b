# A time to live of 1 ms more than the key was given

`Operations.EachWriteKeepsOrChangesTheExpiry` failed once in CI: straight after a put with a life of one hour, `ttl` answered 3,600,001 ms.

Where the servers agree with a client's own clock, the cluster's time is the monotonic clock plus the wall clock's offset from it. That offset was read in whole milliseconds, so each reading fell short by a
different fraction of one. The put used one reading and `ttl` a later one, and the time stepped back between them. A client with an I/O thread rounded a second time.

The offset is now read in nanoseconds, and handed to other threads as it is. Adding a millisecond in `ttl`, as the gateway does, would have hidden one of the two roundings.
The estimate can still step where it rests on the servers' readings, which is when the client's own clock is wrong.

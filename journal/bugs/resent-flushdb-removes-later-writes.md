# `resent-flushdb-removes-later-writes`

**Found by** an independent test of the gateway's fixes.

**How it showed.** In a failover, redis-py sent a `FLUSHDB` again until one ended OK. The earlier sendings went on, and deleted keys that the client had stored since.

**Cause.** A flush names no keys, so it held none when its client left.

**Fix.** A flush answers only when all earlier ones of that gateway have ended.

**Cost.** That wait.

**Test.** The script, which failed before the fix.

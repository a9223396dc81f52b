# ttl-pipeline-reads-all-at-once

**Found by.** An independent test of the gateway.

**How it showed.** One connection that pipelined `TTL` over 250 values of 2 MiB took the gateway far past its limit.

**Cause.** Reads were admitted two at a time, but 256 gathered to be confirmed, and were then all sent at once. A key with an expiry is always sent
whole.

**Fix.** Confirmations keep to the same window as first reads, and the client bounds the bytes that it fetches.

**Cost.** None that was measured.

**Test.** `tests/repros/ttl-pipeline-reads-all-at-once.py`.

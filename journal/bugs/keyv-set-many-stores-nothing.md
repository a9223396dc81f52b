# `keyv-set-many-stores-nothing`

**Still open.**

**Found by** an independent test of 0.5.0.

**How it showed.** Keyv's `setMany` of 129 keys reported no failure, and stored none. Valkey stored all.

**Cause.** Keyv sends one `MULTI`, which the gateway refuses beyond 128 keys. `@keyv/redis` 5.1.6 catches every error of its `exec`, a closed connection included, and throws it again only under `throwOnErrors`. So no reply of the gateway's can reach the caller.

**What was tried.** The stored format has no limit on a transaction's keys, so a build raised the limit to 16,384. That took two constants and wider indexes. These are three `MULTI`s each, of `SET`s of 100 bytes, on four shards and four busy cores:

| keys | `EXEC` | the longest wait of a `PING` on the same thread |
|---|---|---|
| 128 | 3 to 40 ms | 8 ms |
| 1,024 | 7 to 68 ms | 7 ms |
| 16,384 | 600 to 830 ms | 341 ms |

That build passed the script with 129 keys. It failed it, as silently as before, with 16,385 keys, and with 100 values of 100 kB, which pass the 8 MiB of a transaction.

**Why it was not kept.** Any limit only moves the bug, and there must be one. A transaction has to end within the gateway's timeout of 2 s, which at that rate is under 50,000 keys, and Keyv would hide the `UNAVAILABLE` too. No size lets it mix archived keys with others. Meanwhile one client could stall a thread for a third of a second at a time, and no fault test has had transactions of that size. Applying such a `MULTI` in parts would tear it, which is worse.

**What users can do.** `throwOnErrors` is meant to show the error. Batches of up to 128 keys work.

**Tests.** The script, which is expected to fail.

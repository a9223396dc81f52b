# `long-keys-have-another-order`

**It is no violation,** and the gateway's manual describes it. A comparison of scripts with Redis found it.

**How it shows.** `pairs`, `cjson` and `cmsgpack` list a table's keys in another order than Redis 7 if one has 32 bytes or more. The keys and values are the same, and all gateways agree.

**Cause.** Lua 5.1 hashes only some bytes of a long string, and Redis has patched its copy to hash them all. Lua does not define the order.

**Why it stays.** The hash is inside the interpreter, with no hook, and Debian's shared library exports none of its string or table functions, so none can be replaced. Sorting keys into Redis's order afterwards cannot work, because colliding keys lie in the order of their insertion. The only fix is to keep a patched copy of Lua in place of Debian's, and so to do without Debian's security fixes. That has not been tried.

**Why it is no violation.** Lua 5.1's manual leaves the order of `next` unspecified, and the servers differ among themselves. An independent test found that the gateway matches Redis 6.2.6 byte for byte, and that Valkey 9.1 lists even short keys in another order.

**Test.** The script demanded Redis 7's order. It now checks what the manual says: the pairs are the same as on Redis, and two gateways list them in one order.

# `script-reads-numbers-differently`

**Found by** an independent test of the gateway.

**How it showed.** A huge count wrapped around, passed a check of the price, and paid the buyer. `tonumber` and the rounding in `bit` differed from Redis too.

**Cause.** Lua 5.4 has integers of 64 bits, and `bit` was an imitation.

**Fix.** Scripts run on Lua 5.1, which Redis embeds, and the imitation is gone. [Scripts in the gateway](../gateway-scripts.md) has the choice. `bit` is Debian's LuaBitOp.

**Cost.** Whole numbers are exact only up to 2^53, as in Redis.

**Tests.** `ScriptsAgainstRedis.GeneratedOnes`.

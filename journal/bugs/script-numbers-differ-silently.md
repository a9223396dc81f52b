# `script-numbers-differ-silently`

**Found by** an independent test of the gateway.

**How it showed.** `math.min("100", "60")` gave 100, and `gsub` stored `50.0`.

**Cause.** Lua 5.4 compares such strings as text, and the wrappers that printed numbers as in 5.1 covered only five functions.

**Fix.** Scripts run on Lua 5.1, which Redis embeds, and the imitation is gone. [Scripts in the gateway](../gateway-scripts.md) has the choice. A number that is passed to a command also has Redis 7.2's form now, such as `0.00001` in place of `1e-05`.

**Cost.** Scripts can no longer use what only Lua 5.4 has.

**Tests.** The script, `ScriptsAgainstRedis.GeneratedOnes` and `Scripts.ANumberBecomesTheArgumentThatItDoesInRedis72`.

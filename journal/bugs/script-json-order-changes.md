# `script-json-order-changes`

**Found by** an independent test of the gateway.

**How it showed.** A script that compared two encodings of one order took a repeat for a new order, so five of five players paid twice.

**Cause.** Lua 5.4 seeds its hash of strings anew for each state, which changes the order of a table's keys.

**Fix.** Scripts run on Lua 5.1, which Redis embeds, and the imitation is gone. [Scripts in the gateway](../gateway-scripts.md) has the choice.

**Cost.** Hashes are no longer secret, so chosen keys can make a table slow. The script's time limit bounds that.

**Tests.** The script, and `ScriptsAgainstRedis.GeneratedOnes`.

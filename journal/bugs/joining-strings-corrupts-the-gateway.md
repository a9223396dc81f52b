# `joining-strings-corrupts-the-gateway`

**Found by** an independent test of the gateway.

**How it showed.** A script that joined its arguments with `..` answered OK and stored `21` for `21,22,23,24`. Seven of 16 gateways died of SIGSEGV.

**Cause.** To print numbers as Lua 5.1 does, the gateway sent each `..` through a metamethod. Debian 12's Lua 5.4.4 keeps a pointer into its stack across that call, which may move the stack.

**Fix.** Scripts run on Lua 5.1, which Redis embeds, and the imitation is gone. [Scripts in the gateway](../gateway-scripts.md) has the choice.

**Cost.** Scripts can no longer use what only Lua 5.4 has.

**Tests.** The script, and `ScriptsUnderValgrind.TouchOnlyTheirOwnMemory`.

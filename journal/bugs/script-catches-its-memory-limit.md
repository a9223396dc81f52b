# `script-catches-its-memory-limit`

**Found by** an independent test of the gateway.

**How it showed.** `pcall(cjson.decode, ...)` caught a lack of memory. The script took the value for bad JSON, and replaced 50,000 entries with one.

**Cause.** The allocator returned null, which is an ordinary error in Lua.

**Fix.** The allocator jumps out of the script. So does everything else that the gateway refuses and Redis would not: a value over 4 MiB, an unsupported command, a missing library, and tables that are too deep.

**Cost.** Lua 5.1 cannot collect when an allocation fails, so it collects whenever its heap has grown by half. A script can count on about 42 MiB of live data.

**Tests.** The script, `Scripts.NoneCatchesALimitOrWhatOnlyTheGatewayRefuses` and `ScriptsInLittleMemory.NoneCatchesAShortage`.

# `scripts-outlast-their-time-limit`

**Found by** an independent test of the gateway.

**How it showed.** A condition of 2.6 MB, and a long chain in a table with weak keys, each held a thread for over 8 s.

**Cause.** No timer ran during compiling, and none could stop a collection that began inside one of the gateway's functions.

**Fix.** All use of Lua runs under the timer, `SCRIPT LOAD` included. The gateway's functions hold nothing with a destructor while they call Lua, so the jump may leave them. Lua 5.1 also collects weak tables in linear time.

**Cost.** None.

**Tests.** The script, and `Scripts.CompilingHasTheSameLimit`.

# `long-call-in-a-script-fails-after-its-write`

**Found by** an independent test of 0.5.0.

**How it showed.** A call with 7,997 unpacked values was applied and then raised "stack overflow", so a script that caught the error pushed everything twice.

**Cause.** The reply was pushed while the arguments still filled Lua's stack.

**Fix.** The stack is emptied first.

**Tests.** `Scripts.ACallTakesAsManyWordsAsLuaUnpacks`, and the script.

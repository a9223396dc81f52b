# `script-dice-repeat`

**Found by** an independent test of the gateway.

**How it showed.** With large values, 40 calls of `math.random(1e9)` gave 21 different numbers.

**Cause.** The generator was part of the Lua state, which is replaced after a large script. Lua 5.4 seeds it with the second and an address.

**Fix.** Each run of a script gets its seed from a generator of the thread, which the system seeds once. `math.randomseed` gives Redis's numbers, and lasts for that run.

**Cost.** None.

**Tests.** The script, and `Scripts.EachHasDiceOfItsOwn`.

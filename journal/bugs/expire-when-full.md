# expire-when-full

**Found by.** An earlier independent test.

**How it showed.** In a full cluster, `EXPIRE`, `GETEX` and `PERSIST` got `OOM`.

**Cause.** The gateway makes them updates, and a full cluster let only `TESSERA_EXPIRE` through.

**Fix.** The store judges by what a write changes: one that keeps the value is let through, whichever call it comes from.

**Cost.** None.

**Test.** `tests/repros/expire-when-full.py`.

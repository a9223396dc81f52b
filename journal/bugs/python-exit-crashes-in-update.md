# python-exit-crashes-in-update

**Found by.** An independent test of the fix for `python-signal-hangs-exit`, which caused it.

**How it showed.** 35 of 1,029 programs whose daemon threads updated a contended key died of SIGSEGV at exit.

**Cause.** An update could start its thread while the interpreter was shutting down, which CPython 3.11 does not survive.

**Fix.** An update registers itself before it starts its thread, and starts none once the `atexit` function has begun. That function waits for every
registered update.

**Cost.** None that was measured.

**Test.** `tests/repros/python-exit-crashes-in-update.py`.

The script passed with 1,226 exits. That proves little, because the rate without the fix fell to 1 in 1,954 when the machine was less busy.

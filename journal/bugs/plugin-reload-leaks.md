# plugin-reload-leaks

**Found by.** An earlier independent test.

**How it showed.** Forty reloads of a plugin that uses the library grew the process by 164 MiB.

**Cause.** Each unload forgot the pool's memory.

**Fix.** The library is linked with `-z nodelete`, so one pool serves every load.

**Cost.** The library stays loaded until the process ends.

**Test.** `tests/repros/plugin-reload-leaks.py` fails on `7f6d071` and passes now.

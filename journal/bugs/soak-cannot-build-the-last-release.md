# `soak-cannot-build-the-last-release`

**Found by** the soak, on a new machine.

**How it showed.** The step `build-earlier` failed, so no script about an upgrade from 0.4.0 could run.

**Cause.** That release builds with Lua 5.4, which `./run` stopped installing when the gateway changed to Lua 5.1.

**Fix.** The soak installs it. That costs nothing outside the soak.

**Test.** The step itself, which failed without the package and passes with it.

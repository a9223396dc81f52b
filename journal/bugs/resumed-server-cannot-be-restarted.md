# `resumed-server-cannot-be-restarted`

**Found by** an independent test of the planned stops.

**How it showed.** The stop of a resumed or hung server that listens on `0.0.0.0` waited for good.

**Cause.** Only the server's own answer told which member it was.

**Fix.** The command works out the server's `host` as the server does, and looks that up in the spec.

**Tests.** The script.

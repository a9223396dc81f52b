# `etcd-login-waits-for-a-silent-member`

**Found by** an independent test of the software that Tessera builds on.

**How it showed.** With a login and one of three members silent, `status` took over 4 s, and `check-secret` over 9.

**Cause.** The others asked for a login at once, but the call waited for the silent member first.

**Fix.** The first demand for a login ends the wait.

**Tests.** The script. Only a clock shows this bug, so CI has no test of it.

# `gateway-without-sock-diag-denies-its-owner`

**Found by** an independent test of the gateway.

**How it showed.** Where the kernel has no `sock_diag`, a gateway without a password denied everyone, and called itself healthy.

**Cause.** It learns who has connected only from that interface.

**Fix.** It looks up a socket of its own as it starts. If that fails, it exits and asks for a password.

**Cost.** None.

**Tests.** The script.

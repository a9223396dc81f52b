# `own-users-proxy-opens-the-gateway`

It is what remained of [root-proxy-opens-the-gateway](root-proxy-opens-the-gateway.md), and a review found it.

**How it showed.** A gateway without a password served whoever reached it through a proxy that its own user ran.

**Why no check can mend it.** The gateway can learn the user and the process at the other end of a connection. A proxy and an application of the same user differ in neither, and send the same bytes.

**Fix.** A gateway no longer starts without a password, unless it is told `--no-password`. See [the decision](../gateway-password-and-flush.md).

**Test.** The script, which used to go through a proxy and now checks the start, and `GatewayFlags`.

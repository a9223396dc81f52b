# `own-users-proxy-opens-the-gateway`

**It is open.** It is what remains of [root-proxy-opens-the-gateway](root-proxy-opens-the-gateway.md), and a review found it.

**How it shows.** A gateway without a password serves whoever reaches it through a proxy that its own user runs.

**Why no check can mend it.** The gateway can learn the user and the process at the other end of a connection. A proxy and an application of the same user differ in neither, and send the same bytes. The only remedy is to have no mode without a password, which would break every program that follows the manual's first example. The gateway is not open until its user has started such a proxy.

**Test.** The script, which is expected to fail.

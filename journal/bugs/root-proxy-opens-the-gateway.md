# `root-proxy-opens-the-gateway`

**Found by** a review.

**How it showed.** With no password, a proxy that root ran, such as a container's published port, let anyone in.

**Cause.** The gateway served root as well as its own user.

**Fix.** It serves only its own user. A proxy that runs as that same user still cannot be told from a client, so a gateway that runs as root is as open as before.

**Cost.** A client that runs as root needs a password, unless the gateway runs as root too.

**Tests.** `Peers.RootIsAStrangerToAnotherUsersGateway`.

# local-stranger

**Found by.** An earlier independent test.

**How it showed.** Any user of the machine could read and flush through a default gateway, and change the cluster through the etcd of `tessera up`.

**Cause.** Both listened on loopback with no login, and loopback admits every user.

**Fix.** A gateway with no password asks the kernel, through `sock_diag`, whose the connecting socket is, and serves only its own user and root. The etcd of
`tessera up` listens on Unix sockets in a folder that only its owner may enter.

**Cost.** Applications that run as another user need `--password-file`. The kernel names no owner for a closed socket, so without a password a client that
closes before the gateway has accepted it is refused.

**Test.** `Connections.WithoutAPasswordAnotherUserIsNotServed` and `tests/repros/local-stranger.py`. Both need root.

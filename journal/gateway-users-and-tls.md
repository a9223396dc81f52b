# Users and TLS in the gateway

**The problem.** An analyst's password could run `FLUSHALL`, and every password crossed the network in the clear.

**Users.** Redis's ACL language was not taken, because a subset of it would silently mean something else than a pasted rule says. A user has a password, one prefix and a flag, and any other key in the file is an error.
One check, where a command is dispatched, is enough: the table of commands says which words are keys, `MULTI` queues only what has passed, and a script reaches only its `KEYS`.
The five commands that walk the keys narrow the walk. Refusing them would have broken `cache.clear()` in the frameworks. A test fails when a sixth appears.

The mark of a `WATCH` and the id of a `ONCE` are writes here, so a read-only user gets neither.
Channels share the prefix. They are tested where a name is used, because a script names them only as it runs. A pattern must begin with the prefix, before any wildcard.
A run of pipelined commands reads ahead, so it asks the same function, and ends before a command that is forbidden.

**TLS.** The resend guard judges a client by how many bytes the kernel has sent, and how many the client has read.

- A proxy in front hides both. That has let resends apply twice before.
- `src/net/tls.h` has only TLS 1.3 with one cipher, and takes bytes before the kernel has them.
- OpenSSL on the gateway's own stream, with partial writes, reports bytes only when the kernel has their whole record. The guard then counts encrypted bytes, and needs no change. This was chosen.

Session tickets are off and no `close_notify` is sent, since an idle client would leave either unread and look stalled. OpenSSL is not told of the end of the input, because it would then refuse to answer a half-closed client.
The first four cases of `stalled-client-applies-twice` were run once over TLS with ioredis, and no write applied twice. What TLS costs has not been measured.

**Over TLS again.** Sixteen scripts on the order of writes and on resends were run once with their sockets wrapped in TLS. Fourteen were right. One opens its socket in another process, and one never got its client to time out.
All of them close TCP, and so they missed [a close that is only a `close_notify`](bugs/tls-close-goes-unseen.md).

## Where it meets the rest

A user's rights are tested before a command takes its turn, and a refusal leaves nothing in the store. So the rules on failovers, order, request ids, expiry, the archive and overload meet only commands that have passed. A refused `WATCH` spoils its `EXEC` as any refusal does.
`tests/gateway/users_test.cpp` tries each way to a key or a channel. A prefix user's flush still holds every key if its client gives up on it. TLS lies below all of this, and meets only the guard and the holds, which the scripts above cover.

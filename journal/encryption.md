# Proofs that cannot be relayed, and encryption that the main job does not pay for

**Problem.** In wire version 1 each side proved the secret over two nonces, and then spoke plainly. A program with no secret listened
where a dead server had, passed a live server's greeting to a keeper that dialled it, and passed the keeper's proof back. It could
then read and write the live server. Nothing was encrypted between machines either.

| option | stops the relay | relays and NAT work | cost on loopback | verdict |
|---|---|---|---|---|
| Put the dialled address under the MAC, and refuse a mismatch | yes | no | none | The fault tests' own relays would be refused. |
| Put the expected incarnation under the MAC | no: a first contact knows none | yes | none | |
| TLS on every connection | yes | yes | the whole cost of encryption | Kept as `encryption = "always"`. |
| A MAC on every message, with no encryption | yes | yes | most of it, since GHASH is half of AES-GCM | It needs a record protocol of our own. Not built. |
| **Both ends' view of the path under the MAC. Plain only if they agree, and otherwise TLS** | yes | yes | none | Chosen. |

A relay has two connections, and they cannot have the same four addresses within one network. A mismatch is therefore no error:
it only selects the mode in which a middle is harmless.

**Loopback is not one network.** The first draft compared addresses alone. Every machine and container has a 127.0.0.1:7100, so a
stranger with a foot on two of them could pick the same source port and make both views agree. A loopback path now includes the boot
id and the network namespace. If `/proc` cannot be read, the connection is encrypted.

**Who decides.** Only the side that dials has a setting. A server flag would have meant restarting every memory server, and so
rebuilding all data, to change it. A peer that has the secret can already read everything, so letting it choose gives nothing away.

**The key** is derived from both nonces, which come straight from the kernel. OpenSSL's own generator lives in the process, and two
clones of one image would share it, so the caller reseeds it before each handshake.

**A bug that a test found.** The first version asked `SSL_want_read` whether a failed call only needed more bytes, to avoid OpenSSL's
per-thread error queue. OpenSSL 3.0 leaves that flag set after a fatal error in a handshake, so a server that was sent garbage waited
for ever. Only `SSL_get_error` tells the two apart.

**The cost** is half again of the main job's CPU time (`docs/security.md` has the table), which is why loopback must not pay it. Arithmetic from the cipher's speed had
promised a sixth. In a profile of the client, AES-GCM itself is 6% and `memmove` 7%: OpenSSL copies each byte twice in each direction. The rest is its code for each record, run from
cold caches. Kernel TLS would remove the copies, and was not tried. [Records of our own](cheap-encryption.md) later took most of that cost away.

## Changing the secret

| option | steps on each machine | verdict |
|---|---|---|
| Several secrets in one file | 3: add, promote, remove | A secret of raw bytes may contain a newline, so old files would change meaning. |
| **A second file, `secret.next`, and a MAC under each in every proof** | 2: add, rename | Chosen. Any two machines share a secret at every moment, in any order of renames. |

Files are polled, not signalled, because the library may take no signal and 300 game servers cannot be told one by one. A server cuts
the connections that proved only the old secret, since a thief's connection would otherwise outlive the change. It uses the ordinary cut,
whose notice tells a client exactly which writes were applied, so no request fails. `tests/faults/secret_test.cpp` changes the secret twice
under load, and checks that not even the epoch moves.

The costs in [the manual](../docs/security.md#encryption) were measured at `e7bd36e`.

# `dead-servers-port`, `flipped-bit-on-the-wire` and `sodium-init`

**Found by** an earlier independent test, a public report of another system's bug, and a review.

**How it showed.** A program without the secret relayed a handshake from a dead server's port, and then read and wrote a live server. Bits that flipped in a relay gave 22 false absences and 7 unreadable or old values. And libsodium was used without `sodium_init`.

**Cause.** Nothing tied the proof to its connection, and nothing checked the bytes that followed it.

**Fix.** The proof covers the connection's path. Unless both ends see the same path, on loopback or a network that the operator has declared trusted, TLS follows under a key from the handshake. [Encryption](../encryption.md) has the options. Every use of libsodium starts it first.

**Cost.** Encryption adds about half to the CPU time. With `encryption = "trusted-network"`, only TCP's checksum covers a verb's header.

**Tests.** `Encrypting.*`, and the first two scripts. No test covers `sodium_init`.

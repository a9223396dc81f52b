# `cut-peer-is-not-told`

**Found by** an independent test of the client.

**How it showed.** A peer that was cut, and sent one more verb before it read, got neither the replies that it was owed nor the notice of the cut. Its write then ended as unknown.

**Cause.** The server closed the socket as soon as the kernel had taken the notice. Linux answers further bytes with a reset, and drops what it has not delivered.

**Fix.** The server closes only its sending side, and discards input until the peer closes. It does so only for a peer that has proved the secret.

**Cost.** A peer that is cut holds one of the server's descriptors until it next polls.

**Tests.** `Host.TellsAPeerOfItsCutAlthoughItHasSentMore`, and the script, which now speaks this wire version.

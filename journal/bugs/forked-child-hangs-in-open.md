# forked-child-hangs-in-open

**Found by.** An independent test of the clients.

**How it showed.** With encrypted links, 3 of 1,376 forked children never returned from `tessera_open`. `7f6d071` had no encryption.

**Cause.** Another thread of the parent held a lock inside OpenSSL at the fork, and OpenSSL has no fork handlers.

**Fix.** Every call of OpenSSL, and its work at a thread's end, holds a shared lock that a fork takes for itself (`src/net/openssl_use.h`).
libsodium's start had the same flaw, for the first client only, and now runs as the library is loaded.

**Cost.** One shared lock for each encrypted record that is sent, and for each batch that is received. It was not timed.

**Test.** `Tls.AForkedChildInheritsNoLockOfAnotherThreadsHandshake` and `tests/repros/forked-child-hangs-in-open.py`. Neither aims at a thread's end
or at libsodium.

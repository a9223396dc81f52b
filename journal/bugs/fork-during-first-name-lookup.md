# fork-during-first-name-lookup

**Found by.** An independent test of the library.

**How it showed.** The configuration named its servers by host name. One thread opened the process's first client while another forked, and the
child's `tessera_open` never returned, in 6 of 25 starts.

**Cause.** The cache of names registered its fork handler in the initialiser of a local static. That waits for a fork which is under way, so the child
inherited the static's guard as held.

**Fix.** The cache is made, and its handler registered, as the library is loaded. The library's symbols showed four more such guards. The pool's key for
a thread's end is now made at load too, and a constant of `Shard` no longer needs one. The pool's depot was already made at load, and the TLS context is
made under a lock that a fork takes.

**Cost.** None.

**Test.** `tests/repros/fork-during-first-name-lookup.py`. It does not aim at the other two guards.

# test-relay-lock

**Found by.** CI.

**How it showed.** `SlowLink.*` failed on crowded cores.

**Cause.** The relay searched `/proc` for a connection's owner, and started and joined threads, under the one lock that every link needs. All servers
then looked silent.

**Fix.** It does those things outside the lock.

**Cost.** None that was measured.

**Test.** `SlowLink.*`.

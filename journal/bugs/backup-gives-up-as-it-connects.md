# backup-gives-up-as-it-connects

**Found by.** An independent test, which saw it once while connections to the servers were being reset. A script made it repeat.

**How it showed.** `tessera backup` exited with 3 at once if a fault of a few seconds met it as it began. It promises to wait for 30 s.

**Cause.** Only requests were repeated, and each thread's client was opened just once. A restore opens new clients for each of its steps, so it could stop part way for the same reason.

**Fix.** An open that finds the cluster unavailable is repeated like a page of the scan. A wrong secret or configuration still fails at once.

**Cost.** A backup of a cluster that is down takes 30 s to say so, as a restore already did.

**Test.** The script.

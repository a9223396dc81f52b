# `unseen-close-undoes-a-later-write`

**It is open.** It is what remains of [hasty-clients-mset-undoes-a-later-write](bug-hasty-clients-mset-undoes-a-later-write.md).

**How it shows.** That script lost 118 of 215 saves before its fix. After it, on crowded cores, it lost 2, 1, 0, 0 and 0 of about 200 with eight threads, and none in four runs with one thread. An independent test saw the same as `resend-outruns-the-close-of-its-mset`, in 17 of 6,243 saves whose stall ended just as their client timed out.

**Cause.** The gateway orders a command before later ones only once it has seen its connection close. Probably the thread of the last abandoned sending had yet to run. A close that the network delays, or a resend through another gateway, has the same effect.

**Why it stays.** Until the close is seen, the first sending is a concurrent write of another client, and may take effect at any time before its reply. The gap between threads could be closed by having every thread catch up before a write is answered. Or a slow write could hold its keys against other writes, whatever its client does. Neither has been tried.

**Test.** Both scripts, which are expected to fail.

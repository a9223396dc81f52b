# `hasty-clients-mset-undoes-a-later-write`

**Found by** an independent test of the fix of [resent-mset-undoes-a-later-write](resent-mset-undoes-a-later-write.md).

**How it showed.** That bug remained for clients with a timeout of 80 ms, and for writes with `ONCE` or `NO-RESEND`.

**Cause.** Keys were held only when the guard judged that a client had timed out, and only for the writes that it guards.

**Fix.** Every write that is in flight, or next to start, holds its keys once its connection's input has ended. That connection's own commands pass its holds, so a client that only closes its sending side is not slowed.

**Tried.** Holding only the keys of writes that had begun still lost 48 of 198 saves, because the resends themselves waited behind the first sending.

**Cost.** Others' commands on those keys wait for them.

**Tests.** The script, which on crowded cores also needs [a later fix](unseen-close-undoes-a-later-write.md), and `Abandoned.TheMsetOfAClientThatLeavesSoonUndoesNoLaterWrite`.

# `waiting-exec-lands-after-its-read`

**Found by** an independent test of the gateway.

**How it showed.** An `EXEC` waited in the gateway for its key, and its resend got `UNKNOWN`. The game's read was released together with it and showed the old gold, so the game paid twice.

The cause, the fix and its cost are those of [resent-mset-undoes-a-later-write](resent-mset-undoes-a-later-write.md).

**Tests.** `Abandoned.ExecsThatWaitForTheirKeyGoBeforeLaterReads`, and the script.

# `wrong-clock-idle-client-is-never-served`

**Found by** an independent test of [the fix that brought stamps](group-goes-back-under-live-keepers.md), which caused it.

**How it showed.** A client whose clock was 2 s ahead made a get every 3 s, with a timeout of 100 ms. In a healthy cluster, most such clients were never answered.

**Cause.** Every stamp looked old to it. It learnt its clock's error only if it saw a stamp rise while a request waited.

**Fix.** It also learns from two readings that are any time apart, if the stamp has risen, is new by one clock, and is just as old as before by the other. To mislead it, a server would have to go back twice, with its clock and by the same time, and be read only then.

**Cost.** It sends nothing more, and keeps the last ages of each voter's stamp. The check for restored servers is weaker by the one case above.

**What remains.** Such a client's first request waits for up to half a second.

**Tests.** `Attendance.LearnsOfOneWrongClockFromTwoReadingsFarApart`, and the script.

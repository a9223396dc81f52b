# `resend-outruns-the-close-of-its-mset`

**Found by** an independent test.

**What did not hold.** A resent MSET does not undo a later write, even if the stall ends just as its client times out.

[unseen-close-undoes-a-later-write](unseen-close-undoes-a-later-write.md) has the same mechanism, and its entry covers this bug too.

**Test.** The script.

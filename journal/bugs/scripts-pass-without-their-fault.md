# `scripts-pass-without-their-fault`

**Found by** a review of changed tests.

**How it showed.** On a slow machine two scripts could miss their fault, and still pass.

**Fix.** `restore-undoes-a-crashed-clients-write` has required its write since `3ad20a8e`. `restart-after-an-unrecorded-move` now gives no verdict unless the route is lost before the block has been copied, and `ok-to-stop` then clears the empty server.
It waits for the end of the copy, and not for a second, so the standby's stamp is still new by then.

**Cost.** On a machine that is too slow, the run fails for want of a verdict.

# `script-err-but-applied`

**Found by** an independent test of the gateway.

**How it showed.** A script took 60 gold, failed, and answered `ERR`. The game corrected the call and sent it again, and the player paid twice.

**Cause.** The gateway kept the writes before an error, as Redis does, although its `ERR` means "not applied".

**Fix.** The key goes back to its state before the script. A script that returns an error as its reply keeps its writes.

**Cost.** It departs from Redis. A value that a command computes takes one more allocation, so that the earlier state can share it.

**Tests.** The script, and `Scripts.OneThatRaisesAnErrorAppliesNothing`.

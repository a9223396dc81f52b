# `ok-to-stop-and-one-crash-lose-keys`

**Found by** an independent test of the manual's caveats.

**How it showed.** At 4+1 with a spare server, `ok-to-stop` said yes. One crash just after that restart lost about 100 MiB of each shard.

**Cause.** It asked only whether the data could be read without the server.

**Fix.** It says no if the stop would leave no protection and a drain would be accepted. See [planned stops](../planned-stops.md).

**Tests.** The script, and `Membership.OkToStopSaysNoUntilALossIsRepaired`.

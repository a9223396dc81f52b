# `before-stop-ignores-its-address`

**Found by** an independent test of the planned stops.

**How it showed.** `tessera before-stop ADDRESS` said yes at once, and two such restarts lost data.

**Cause.** The command ignored every word but `--listen`, and judged the default address, where nothing listened.

**Fix.** It takes the address in both ways, has no default, and ignores only the server's own flags.

**Tests.** The script, `Membership.AStopIsJudgedForTheServerThatItNames` and `Membership.AStopTakesEveryFlagOfTheServer`.

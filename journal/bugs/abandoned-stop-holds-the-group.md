# `abandoned-stop-holds-the-group`

**Found by** an independent test of the planned stops.

**How it showed.** After one `before-stop` had timed out, those of all other servers of the group waited for good.

**Cause.** A turn ended only with its server's restart, even if that had never been allowed.

**Fix.** A turn that is [not granted yet](../planned-stops.md) can be taken from a command that has ended.

**Tests.** The script and `Membership.AStopThatHasGivenUpLosesItsTurn`.

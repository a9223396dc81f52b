# `dead-server-waits-for-its-turn`

**Found by** an independent test of the planned stops.

**How it showed.** In a group with no spare, the stop of a hung server waited for the turn of another, which waited for the hung one's restart.

**Cause.** A turn was kept even while its stop could not be allowed.

**Fix.** A server that does not answer takes a turn that is [not granted yet](../planned-stops.md).

**Tests.** The script and `Membership.TheStopOfAHungServerGoesBeforeOneThatWaitsForIt`.

# `planned-restarts-lose-keys`

**Found by** an independent test of the manual's caveats.

**How it showed.** Two servers were restarted one after the other, as a loop of `systemctl restart` does, and hundreds of MiB were lost with no crash.

**Cause.** The unit and the manifests had no stop command, and a server ends at once on its signal.

**Fix.** They run [`before-stop` and `after-start`](../planned-stops.md).

**Tests.** The script, which now runs the commands of the unit, `manifests-roll-under-load`, and `Membership.ServersThatAreRestartedTogetherAreDrainedInTurn`.

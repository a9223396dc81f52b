# `crash-with-no-keeper-needs-an-operator` and `unwatched-crash-waits`

**Found by** reviews of the fix of [`firewall-fakes-a-death`](firewall-fakes-a-death.md).

**How it showed.** The only keeper and a home crashed together. When the keeper was back, the shard waited until the home was started again or the operator vouched for its death.

**Cause.** No keeper had the standby in view meanwhile. So it might have gone back to a snapshot, and the home might be alive behind a firewall, with the only copy of an acknowledged write.

**Fix.** Gateways and busy clients have the standby in view all along, and their gets already rest on that. Such a client now tells the keeper, by one CAS, when it sees the lapse end. The keeper then takes that copy as sound, and fails over.
The word lies in the server's own memory, so a restore takes it away. It reuses the place of level 3's stamp, which everybody reads already.

**Cost.** One CAS for each lapse. The failover begins up to 1.5 s after the keeper's start. A watch misses a restore that comes within 2 s of its snapshot, as a keeper's does.

**Tests.** The script and `ACopyDiesWhileOnlyAClientWatches`, which both failed before the fix. `AWatchedHomeGoesBackWhileAFirewallHidesItsStandby` catches a client that testifies after a gap.

An independent test then found `second-lapse-voids-a-gateways-watch`: the word covered one lapse, so a keeper that died again at once left the shard waiting. It now counts the lapses that the client has watched in a row.
The stories are `AClientWatchesTwoLapses` and `AClientWatchesOnlyTheSecondLapse`, which were written with that fix.

## What stays open

If nobody has watched the copy that is left, the shard still waits. That includes a copy that was itself paused for 2 s. Take two runs in which the last keeper dies:

1. The home's machine is saved. A client writes a key and crashes. The home is restored, and a firewall refuses connections to the standby.
2. Nothing is written, and the standby crashes.

Outside the standby, every machine holds the same bytes in both. So a keeper that goes on in the second loses the write in the first.

| evidence that was considered | why it fails |
|---|---|
| The server's monotonic clock has kept pace | A hypervisor may advance it at a restore. |
| The machine's generation id | Only some hypervisors change it. |
| The keeper's old connection has survived | One that has carried nothing since the snapshot survives a restore. |
| Every write leaves a trace on a third server | It would work, but it is one more standby for each shard, which `m` = 2 has too. The same two runs then need one more fault. |

`AStandbyDiesWhileNobodyWatches` is the second run, and is expected to fail.

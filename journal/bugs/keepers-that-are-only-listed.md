# Being listed in etcd earned a keeper shards

Independent tests of the keeper and replays of public reports found these. [Keepers watch each other through the servers](../keepers-pulses.md) has the design, its figures and the wrong guesses.

| bug | how it showed | cause | fix |
|---|---|---|---|
| `crashing-keeper-keeps-shards`, `mistyped-metrics-host-holds-shards` | A keeper that died at each start held half the shards, and none of them failed over. | Its lease in etcd outlasted the time between two starts. | Shards go by pulses on the servers, which lapse in a second. A [new keeper waits](restarting-keeper-cuts-nobody.md). |
| `mirrored-etcd-keeps-dead-keepers` | After `etcdctl make-mirror`, a dead keeper held its shards for ever. | The mirror copied its key without the lease. | The same. The signature on a key also covers its lease, so status ignores the copy. |
| `etcd-with-long-elections` | A dead keeper's shards moved late. | etcd grants no lease shorter than one and a half election timeouts. | Pulses do not go through etcd. |
| `keeper-log-blocked` | A keeper whose log nobody read kept its shards and did nothing, while `/health` was 200. | Its threads wrote to standard error themselves. | One thread writes the log, and drops the oldest lines. A keeper with a stuck worker yields and fails `/health`. |
| `keepers-on-a-lossy-link` | With 15% loss on the keepers' link, they failed over again and again. | A probe waited for TCP to send again. | A late probe is repeated on a new connection, and patience stretches while several servers are slow. |
| `paused-keeper-drops-healthy-servers` | A keeper that woke from a pause marked servers down. | It counted its own pause as their silence. | The prober measures silence on a clock that leaves out the time for which its thread did not run. |
| `tune-silence-during-failure` | Lowering `--silence-ms` did nothing for a home that was silent already. | The probe under way kept its old deadline. | The prober adds up silence, and judges it again whenever the setting changes. |

**Cost.** An idle cluster takes about 14 ms more CPU time a second, for 8 servers and 2 keepers.

**Tests.** The stories of `tests/sim/keeper/membership_stories.cpp`, `Admin.AKeeperWhoseLogIsNotReadStillFailsOver`, and each bug's script in `tests/repros`.

# The journal

Each file tells of one decision: the problem, the options that were tried, and why one was chosen. Within a subject, later files replace the conclusions of earlier ones.
[bugs](bugs) has the cause and the fix of single bugs, under the names of their scripts in `tests/repros`. [The leads](leads.md) list gaps that are suspected and not yet shown.

## The baseline, and what a tick costs

- [The baseline](baseline.md)
- [Where the main job's CPU time goes](main-job-cpu.md)
- [What stands between the main job and twice Valkey](cost-of-a-tick.md)
- [How far a tick is from the hardware's limit](roofline-of-a-tick.md)
- [The slowest gets of a tick](tail-of-a-tick.md)
- [What the fixes of 0.2.0, 0.3.0 and 0.3.1 cost](cost-of-the-fixes.md)
- [What the fixes of 0.5.0 cost](cost-of-the-fixes-of-0.5.md)
- [Figures after batches](figures-after-batches.md)
- [Where the time goes at the peak](time-at-the-peak.md)
- [Figures after the gateway's runs](figures-after-runs.md)
- [The figures of 0.5.0](figures-of-0.5.md)
- [What limits the peak, the servers and a failover's backlog](peak-on-shared-cores.md)
- [The switches that are off by default](switches.md)
- [Figures of the builds before 0.5.0](figures-before-0.5.md)

## The client

- [One engine for every request](client-engine.md)
- [Rows, parties, and the misses of a tick](flat-engine.md)
- [Writes as rows](writes-as-rows.md)
- [Gets in batches, and steps in phase](batches-of-gets.md)
- [A tick's gets and puts as batches](batches.md)
- [The last tenth of an operation's CPU time](cpu-time.md)
- [Inserts in batches](inserts-in-batches.md)
- [One get at a time](lone-gets.md)
- [Requests that come one by one, and quiet clients](lone-requests.md)
- [What a large value costs](large-values.md)
- [The library as a guest](library-failures.md)
- [Reading around a slow server, and chunks after a cut](reading-around-slow-servers.md)

## Writes

- [Writers claim a number before they log](claim-before-log.md)
- [Seven messages a tick](seven-messages.md)
- [A put without a claim](deeds.md)
- [Where a tick's time goes, and whether deeds stay](account-of-a-tick.md)
- [Settling writes that a failover leaves in doubt](writes-in-doubt.md)
- [No attempt outlives its request id](life-of-a-request-id.md)
- [Telling a first sending, a repeat and another write apart](repeats.md)

## Transactions

- [Transactions](transactions.md)
- [Transactions on today's engine](transactions-on-rows.md)
- [A transaction learns of other clocks from the horizon](horizons-in-transactions.md)
- [The interfaces of transactions](interfaces.md)

## Overload

- [More load than the cluster can carry](overload.md)
- [When writes outrun folding](log-overload.md)
- [Why writes waited for seconds after a failover](log-under-a-burst.md)
- [Clients that kept their own network congested](congested-network.md)
- [The rules of fairness, in full](who-waits.md)
- [One budget for what a client takes on](one-budget.md)
- [Accepted requests under heavy overload](resting-clients.md)
- [One rule of admission](one-admission.md)
- [One slow server among many](one-slow-server.md)
- [Why a put waited 11 s on a slow link](slow-links.md)

## Memory servers and the wire

- [What a message costs the memory server](memory-server-turns.md)
- [A memory server with threads](server-threads.md)
- [Socket options and datagrams](sockets-and-datagrams.md)
- [Proofs that cannot be relayed, and encryption that the main job does not pay for](encryption.md)
- [Records of our own, and a server near its floor](cheap-encryption.md)
- [Names, when the name service is down](names.md)
- [Trusting the system's libraries](system-libraries.md)
- [What a server holds for slow readers](backed-up-replies.md)

## The index, logs and shards

- [The index: from levels to a rehash](index.md)
- [The index in parts](index-in-parts.md)
- [Bulk loads](bulk-loads.md)
- [Rehearsing five billion keys](rehearsing-five-billion.md)
- [Three faults at four and a half billion keys](three-faults-at-size.md)
- [Logs that change size](log-sizes.md)
- [Placed keys, and shards that split](splits.md)

## Folding and cleaning

- [A stripe is written once, in segments](stripes-written-once.md)
- [What folding and cleaning cost](folding-cost.md)
- [A shard on many threads, and what folds still cost](cheaper-folds.md)
- [Folds that leave dead frames unread, and what keepers still cost](dead-frames.md)
- [Keepers that read only live bytes](live-bytes.md)
- [A crowd of writers over long round trips](crowds-of-writers.md)
- [A keeper's jobs, side by side](keeper-lanes.md)
- [Cleaning beside a retired copy](cleaning-beside-a-retired-copy.md)
- [Expiry that keeps up with writes](expiry-in-folds.md)
- [Folds, cleaning and scrubs on what the links spare](upkeep-on-spare-links.md)
- [Narrow segments](narrow-segments.md)
- [Telling damage from tearing](damage-and-tearing.md)

## Placement and capacity

- [A group's indexes share few homes](few-homes.md)
- [More homes when many clients write](homes-by-writers.md)
- [Choosing `homes` by the homes' load](homes-by-load.md)
- [Which servers hold data, and which parity](parity-on-standbys.md)
- [Room](room.md)
- [Capacity is a function of the spec and the keys](capacity.md)
- [The room that an upgrade lost](room-after-an-upgrade.md)
- [Whole, in three zones](zones.md)

## Failovers and rebuilds

- [One procedure for every change of copies](reconfiguration.md)
- [Where a failover's wait went](failover-waits.md)
- [Where the wait goes when a server fails at the peak](short-failovers.md)
- [What a failover's pause is made of](pause-of-a-failover.md)
- [A failover leaves the log behind](the-log-stays-behind.md)
- [Gets go on through a planned pause](gets-in-a-pause.md)
- [What an heir is spared](heirs.md)
- [After a crash on busy links](after-a-crash-on-busy-links.md)
- [A failover does not wait for etcd](failovers-without-etcd.md)
- [Every keeper helps with a rebuild](shared-rebuilds.md)
- [Background work takes what the links have to spare](spare-links.md)
- [Keepers watch each other through the servers](keepers-pulses.md)

## Votes, snapshots and time

- [A quorum of servers behind every view](quorum-of-voters.md)
- [Every group has `2m+1` votes of its own](votes-of-a-small-group.md)
- [When etcd goes back](etcd-goes-back.md)
- [Servers that go back in time, and addresses that change hands](servers-that-go-back.md)
- [A stamp is a lease](stamps-are-leases.md)
- [Receipts, and a stamp that old keepers do not write](receipts.md)
- [A review of the voters and the stamps](review-of-votes-and-stamps.md)
- [etcd's record of progress](record-of-progress.md)
- [A restored server ends itself](restores-are-reported.md)
- [Time that no single machine can move](cluster-time.md)
- [Only a majority tells the time](majority-time.md)

## Many machines

- [What 40 servers and 1,800 clients exposed](scale.md)
- [A keeper does once what each of its shards did](wide-clusters.md)
- [Wide groups, in which all servers share a crash](wide-groups.md)
- [A rebuild's reserve is kept by the clock](reserve-by-the-clock.md)
- [One figure for the keys that will come](announced-keys.md)
- [One group and four, on separate machines](one-and-four-groups.md)
- [The fleet](the-fleet.md)
- [Where the fleet's time goes](where-the-time-goes.md)
- [Five billion keys on 40 servers](five-billion-keys.md)
- [One group of the fleet](one-group-of-the-fleet.md)

## Backups and the archive

- [The backup file, and what restore does to live keys](backup-file.md)
- [One instant, and following the logs](backup-cuts.md)
- [A backup at one instant](a-backup-at-one-instant.md)
- [The archive](archive.md)
- [What a view says of streams that have ended](ended-streams.md)
- [A cut with no waiting](a-cut-with-no-waiting.md)
- [Which folder an archiver may write to](archivers-folder.md)
- [One restore decides by the files](one-restore.md)
- [A restore goes by a record of what was loaded](record-of-loads.md)
- [Undeclared keys wait for a backup](undeclared-keys-wait.md)
- [A restore writes only lost keys](only-lost-keys.md)
- [A restore that is run again](open-loads.md)
- [A restore copies pages as `RENAME` does](restores-copy-pages.md)
- [A base's share of a stream, and the room for one](a-bases-share.md)

## The gateway

- [The order of pipelined commands in the gateway](gateway-order.md)
- [Keeping the gateway within its memory](gateway-memory.md)
- [Clients that send a pipeline again](gateway-resent-pipelines.md)
- [Resent Redis commands: let the caller say](gateway-once.md)
- [One path for every command in the gateway](gateway-one-path.md)
- [Several keys in the gateway](gateway-several-keys.md)
- [Runs of pipelined commands](gateway-runs.md)
- [Why the gateway's gets had become slower](gateway-gets-traced.md)
- [One thread owns a contended key](gateway-owners.md)
- [Users and TLS in the gateway](gateway-users-and-tls.md)
- [Stock tools on the gateway](gateway-stock-tools.md)
- [Collections, and format 5](collections.md)
- [The pages of large collections](pages.md)
- [The gateway's password, and its flushes](gateway-password-and-flush.md)
- [Restarting a gateway under load](gateway-restart.md)
- [Watches, channels and blocking pops](channels.md)
- [Scripts in the gateway](gateway-scripts.md)
- [WATCH of an absent key](watch-of-an-absent-key.md)
- [The gateway under Valkey's own tests](gateway-and-valkeys-tests.md)
- [Following a Valkey's writes](migration.md)
- [Three kinds of refusal](kinds-of-refusal.md)
- [An `MSET` acts at one instant, or is refused](mset-at-one-instant.md)
- [One rule for the writes of closed connections](closed-connections.md)
- [Dating a subscription from its arrival](dating-a-subscription.md)

## Operations

- [Format 4, and an upgrade that does not stop the game](format-4-and-the-rolling-upgrade.md)
- [Dropping the code for older releases](dropping-older-releases.md)
- [When a command is done](commands-and-revisions.md)
- [Calling etcd from a side thread](etcd-client.md)
- [etcd's names, TLS and logins](etcd-names-and-logins.md)
- [Which failures the alerts can see](alerts.md)
- [When a server is ready](readiness.md)
- [Planned stops](planned-stops.md)
- [Containers, and seeing what is busy](containers-and-top.md)
- [Changing the secret under load](changing-the-secret.md)
- [What the shelved features needed](shelved-features.md)
- [Building the client into a game](building-into-a-game.md)
- [Ports and pids of a local cluster](local-cluster-ports-and-pids.md)

## Testing

- [How the checker stays fast on hot keys](history-checker.md)
- [Checking every answer without paying for it](benchmark-check.md)
- [Partitions without root](partitions-by-relay.md)
- [A quick CI in which every test counts](quick-ci.md)
- [Taking luck out of the simulator's tests](luck-in-ci.md)
- [Scripts of fixed bugs on a starved machine](scripts-on-a-starved-machine.md)
- [The soak's scripts before 0.5.0](soak-of-0.5.md)
- [Set-ups of scripts that depended on chance](chancy-set-ups.md)
- [The test of a drain on a crowded core](drain-test-on-one-core.md)
- [Long runs of release 0.1.0](runs-of-release-0.1.md)
- [Bugs that the simulator found](bugs-simulator.md)
- [Failures among the seeds from 4,000,000](seeds-from-4000000.md)
- [Failures among the seeds from 2,000,000,000](seeds-from-2000000000.md)
- [Bugs found on real processes](bugs-real-processes.md)
- [Bugs found by reading the code](bugs-review.md)
- [Leads that were tried](leads-tried.md)
- [Following the manual](following-the-manual.md)
- [The promises, checked against a record](promises-recorded.md)

# `group-goes-back-under-live-keepers`

**Found by** an independent test of the keeper.

**How it showed.** Every server of a group was put back to a snapshot of its memory while the keepers ran. A client that opened just as the servers woke read old values. Within about a second those keys answered "lost".

**Cause.** The keepers were the only witnesses left, and the client got there first. Nothing on a server told it to wait.

**Fix.** Twice a second each keeper compares every server's count with the highest that it has seen. It stamps a current server with the time, by CAS, and gives any other a new life. A restored server
brings back its old stamp, and a voter with an old stamp does not count in a client's roll call. It counts again once the stamp has risen, or has stayed the same for 2 s. A keeper dials again after 1 s and visits within
another half, so one that can reach the server comes first.

- A stamp must look new by both the server's clock and the client's, since a restored machine may have its old time too. Where a clock is wrong, a reader sees the stamp rise, and learns the offset from that.
- A client that was believing a server less than 2 s ago goes on doing so unless the stamp has fallen. So a busy client never waits when the keepers die.
- A keeper that is new, or was away while another stamped, may know too little. It waits like a client before it stamps.

**Why no more can be done.** Take a group that was only paused while every keeper was down, and one that was restored while no keeper can reach it. A client receives the same bytes from both for as long as that lasts,
and in the first case its gets must work. So some wait has to end in an answer. For the same reason a client remembers that it has waited for one stamp. If it did not, a client that makes a get now and then, with a timeout under 2 s,
would never be answered without a keeper. [The protocol](../../docs/protocol.md#a-machine-that-is-restored-from-a-snapshot) states both limits.

| also considered | why not |
|---|---|
| Always wait to see a keeper at work, with no clock | Every new client, and every client that was idle for 2 s, would wait for up to half a second. |
| The first client that has waited marks the servers as having no keeper | A snapshot would keep the mark, and stopping the keepers is a natural step before taking one. |
| The shards' workers stamp | Each looks only in its turn, so with many shards it may know less than the snapshot. |

**Cost.** With no keeper, a new or idle client waits 2 s once for each group, and so does each command. The same goes for the first 2 s of a keeper that starts when there was none. After a whole group has been paused or cut off,
clients wait up to 1.5 s longer. A client with a wrong clock waits up to half a second at first. A roll call has two more small READs, and a keeper has one more connection to each server, with four messages a second.

**Tests.** The stories `AllGoBackUnderALiveKeeper` (mutant `no_wait_for_a_keeper`) and `AllPauseWhileNoKeeperRuns`, `Attendance.*`, and the script. The gets that older stories expect to be refused now have 3 s and not 1 s, so that they outlast the wait.

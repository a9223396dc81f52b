# Servers that go back in time, and addresses that change hands

**Problem.** A memory server whose machine is restored from a snapshot keeps its incarnation. All 1,000 keys of a test returned to old values, and status said whole.
It had to be noticed by new clients too, with no keeper, and at no cost to each request.

| option | why not |
|---|---|
| The server notices a jump of its clock, and restarts | A pause looks the same, and a paused server must keep its data. A restored guest need not see any jump. |
| Compare the home's log with the standby's | A record that only the standby has is normal: its writer lost, or died. |
| A count that the server raises itself, of time or of verbs | A restored server catches up with whatever the others remember of it. |
| Each write marks both copies | One more verb for each message. A writer that dies between the two looks like a restore, which stops gets while no keeper runs. |
| **A count that only those raise who have just compared it, and then copy to the other servers** | Chosen. Three small rounds, four times a second for a client that writes, all riding on its other messages. |

The order matters twice. A count is copied only after its server has shown it, so an accusation is never false. And a count that is too low is read a second time, because
the first READ may have come just before somebody's raise.

At first the keeper of every shard raised all its servers' counts, which was over half of an idle cluster's messages. The shards of a group now take turns.

**Where the check sits.** My first plan was to test a flag wherever the epoch is read. A route now has no way to dial at all, and is handed connections that have passed the
comparison. So no step of a get or write can forget it. A connection that lay idle since the snapshot can outlive a restore, which is why the comparison is also repeated each second.

**A command that writes once and exits** would be gone before a raise that follows its write. So the first write also starts one, which ends within that write's own rounds. A client
that had written for longer still left its last quarter of a second unmarked, so closing now waits for one more raise, for at most 50 ms. The mutant `no_last_raise` shows the old value.

**Who is a witness.** Clients at first told only the shard's other copies. With no keeper, that missed a home whose standby was out of reach, and copies that went back together.

| option | verdict |
|---|---|
| Put every voter into the comparison | A comparison waits for all its servers, so one silent holder of blocks would stall each new client for a second. |
| **Read the voters' witness words in the roll call, and tell them once a second without waiting** | Chosen. The roll call already waits for just a quorum. It grows by 1 KiB, and a writer adds up to four CASes a second for each voter, which ride on other messages. |
| The server watches the hypervisor's VM generation id | It is the one signal that tells a restore from a pause. But Linux reports it by an event that may come after the server has answered, and only on some hypervisors. Not built. |

**What remains** is in [the protocol](../docs/protocol.md#a-machine-that-is-restored-from-a-snapshot). A writer that crashes just after its publish has told nobody of it. Only a further round trip
in every put could change that. One more case is too narrow for that page: with no keeper and three or more homes,
writes to one pair of servers after a restore could raise a count past what another pair had witnessed.

## Addresses

A dead server's IP address went to another server of the cluster, one process became a shard's home and its standby, and 21 to 53 keys were lost. I considered writing each
server's name into its region. But a stale resolver could then brand a server with the wrong name for good. A member is now its incarnation, at whichever address it is found.

A member was at first forgotten as soon as another server answered at its address. Two special cases then awaited it at the address that it came from, and at one that had been refused
as its duplicate. Neither helped a server that had joined under a borrowed address. One rule replaced both: a displaced member stays, as down, while any address is unanswered. I also
tried keeping it until it held nothing. That made folding wait for its retired copy after every ordinary restart, and dropped an empty one 10 ms into a swap of addresses.

Racks went by address, so two blocks of a stripe could end up in one rack.

| option | verdict |
|---|---|
| A member keeps the rack of the address at which it joined | Wrong for good if that address was borrowed. The mutant `rack_of_first_address` shows the loss. |
| A `--rack` flag on the server | Right only if every operator sets it, and says twice what the configuration says. |
| **The server gives a hash of its host name and listening address, which the spec records when it is added** | Chosen. It outlasts a restart, and is taken when `create` has just checked that no two addresses lead to one server. |

For configuration files with no cluster id, a vote among the listed servers fails when the right cluster is down and only the stranger answers. Refusing whenever most of the file is
unaccounted for would break files that list servers which have since been replaced. So views remember the last 256 addresses that left, and the right cluster accounts for those too.

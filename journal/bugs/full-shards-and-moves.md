# Full shards, moves without room, and addresses in a group that is being left

Each began as one simulated run that failed and then vanished with the next change of the code.

## `full-shard-cannot-clean`

Blocks leave room for the index that the shard's keys will soon need. That rises with each key that is folded, also after puts are refused. One log of small keys could so turn all the free extents into room for an index that nobody would build.
In the story `SmallKeysFloodANearlyFullShard` the estimate goes from 28 extents to 36 while the copies have 27, and no block may go anywhere although every server has six or more free.

| option | verdict |
|---|---|
| Let cleaning borrow a berth | No. A failover that then lacked room would stop the shard, and with it the cleaning that was to give the berth back. |
| Hold a spare segment's extents for good | No. It does nothing for a rebuild or a fold, which lacked the same room. |
| Count a whole log of the smallest keys in the capacity | No. Small servers would lose most of theirs. |
| **Keep room for growth only while the shard is not full and has room** | Chosen. Berths stay as large as the largest copy in the group. And an index grows only if a segment could still be cleaned afterwards. |

1,500 seeds of `full` passed before the fix, so I bent the profile until the index took most of a server. Of 500 such seeds 8 failed. With the room given up only after a fold or a cleaning had lacked it, 1 failed: a rebuild, which reports no lack.
Giving it up whenever puts are refused covers that. A third of the profile's seeds now have that shape, and 900 passed.

## `move-finds-no-room`

A home that is to become a standby needs a second copy beside its first. The move added the other standbys, and then waited for good for room that could not come. Two shards that each wanted the other's berth would have done the same.
A move now aims only at servers that have a standby or room for one. Another server stands in until the old home's copy has gone, which takes two more pauses and no protection.

## `seed-2000441`

The leak of three extents was the small end of a loss. A shard dials all the addresses of its own group, but in a group that it is leaving only those of its members. A live server there was known by a dead one's address. When the dead one restarted,
every dialled address had answered, so the live one was forgotten with its blocks. With that one crash, keys are lost at `m` = 1. With no crash, two holders that swap addresses with empty servers lose them too.

A shard now lists the servers of such a group until it has nothing there, and dials the address under which each member was added. `AServerIsKnownByADeadOnesAddressAsItsShardLeaves` and `AddressesChangeHandsInAGroupThatAShardHasLeft` both answer "lost" without that.
That holds too for a group that is drained as a whole. A server that is drained alone is still released once it is empty, so a holder that turns up only at its address is not found there.

## Seed 1134 of `races`

It was the one failure in 1,500 seeds each of `full`, `stale` and `races`. A keeper without shards stayed connected to the server that a dead one's address had led to, and so never stamped its successor. When the shard's keeper froze, that server lapsed.
Such an address is now dialled again.

## Two tests that had been weakened

`AFailoverLosesTouchWithTheOnlyOtherRack` passes with its first cast, and has it again. Only its mutant needs the spare voters, so a second story has those.

The bound for three zones was wrong. It took the usual capacity to count on eight servers of nine. But each zone has two blocks of every stripe, so a zone with two servers left bounds the group just as two whole zones do.
The new test compares with the same servers without zones, where eight do count, and has the same bound of three quarters.

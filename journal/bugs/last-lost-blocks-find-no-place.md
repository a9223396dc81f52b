# The last lost blocks found no place

**Found by** tracing why `overwrites-stall-after-a-crash-when-nearly-full` gave no verdict in CI. That had been put down to a busy machine.

**How it showed.** Seven servers at 4+1 were 95% full, and one died. In 3 of 14 runs, three of its blocks were never rebuilt. Status said `can_lose` 0 with nothing to move, so a second crash would have lost keys. The simulator showed it in 5 of 40 seeds, at 80% to 96% full.

**Cause.** The quota shows that a placement exists, but blocks are placed one at a time. The last segments already had a block on every server with room, and the other servers were at their share. Evening out needs a margin, so nothing moved.

**Fix.** A block that must move, and would if some full server had room, asks that server for it. Blocks of other segments then leave it, only for places that are no more crowded (`Rebuilder::ask_for_room`). The same serves a block on a draining server, and one that shares a rack. Only the case of a lost block has a test.

**Considered and left.** A lost block could take the room that is kept for a failover. That does nothing where the servers are really full.

**Cost.** A few more blocks are copied, and a plan that meets such a block is made twice.

**Tests.** The story `ANearlyFullClusterLosesAServer`, and that script. After the fix, 150 seeds passed, and 20 real clusters of 20 became whole.

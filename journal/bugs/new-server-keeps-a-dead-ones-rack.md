# `new-server-keeps-a-dead-ones-rack`

**Found by** seed 83011335 of the simulator, at `4c95e1e7`.

**How it showed.** Four shards of eight never became whole, although the group had enough racks.

**Cause.** A dead server's address led to a server that had just been added. A keeper that had not yet heard of the addition took it for the dead one's replacement, and so gave it that rack. It kept the rack when it was later found at its own address.

**Fix.** A member that is found at the address under which its machine was added takes that address's rack. That costs nothing.

**Tests.** The story `ANewServerIsFirstMetAtADeadOnesAddress` failed before the fix. The seed passes on that commit with it.

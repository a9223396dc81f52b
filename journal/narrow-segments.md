# Narrow segments

**Problem.** The promise is to survive any one crash, and a paused server is not a crash. But with fewer than `k+m` servers
up, a new segment put two columns on one of them. In the simulator 11 of the first 300 seeds never became whole again, and
those that were traced had lost such a segment to crashes within the limit.

| option | result |
|---|---|
| Keep it, and let status say that nothing more can be lost | Honest, but a partition between a keeper and two servers is enough to break the promise. |
| Stop folding until the servers are back | Not built. A group of exactly `k+m` stops taking writes one log after a loss. |
| Give each segment its own `k`: the servers that are up, less `m` | Chosen. None of the next 600 seeds lost data. |

A narrow segment keeps its range of addresses and uses only the start of it, so slots and reads are unchanged. It spends more on
parity (3+1 for 4+1 is 1.33 against 1.25), so the cleaner rewrites it once the servers are back, and a shard's quota counts data
columns.

**What remains.** A record larger than the narrow segment at first still doubled columns. That could lose it, so it now waits
in the log, and folding passes over its chunk. Seven such records could still fill the log and stop every write, so frames longer than an extent now keep out of its first quarter. Refusing them while the group is narrow
would have failed even a single one. Extents are sized so that this takes more than `m` servers down, unless the group has no spare server and its servers are under 2 GiB. Old segments that have lost a column stay degraded until there is a server for it.

**Wrong guess.** That rebuilding onto a server that already has a column does no harm. For `m = 1` it gains nothing, and it
forgets a block that may only be paused.

## A false "full" with two servers out

Five servers of 256 to 384 MiB at 3+2 refused every put once two were paused, even when empty. The quota was what the three
survivors hold at 1+2, less a reserve sized for the full code and a full log, and that came to nothing. It also counted the
old segments as if they were narrow, though each holds three times as much in the same extents.

| option | outcome |
|---|---|
| Keep room for `m` losses | Not built. Servers of 1 GiB would offer 502 MiB in place of 1,322, and the small ones none. |
| While two or more are out, go by the room that there is | Chosen. Old segments count at their width, and the reserve is at most half the share. |

The price is that a log may then wait unfolded until a server returns. A first try also capped the quota at an estimate of the
whole group's, which came to zero again, because the copies spread differently over fewer servers.
